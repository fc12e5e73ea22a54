//! The table of commands, and the errors that refuse one.

use crate::parser::Arguments;

/// An error quotes at most this much of an argument.
const MAX_QUOTED_BYTES: usize = 48;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Command {
    Get,
    Set,
    SetAbsent,
    /// `INCR` or `INCRBY`, or their negations.
    Increment {
        is_negated: bool,
    },
    MultiSet,
    MultiSetAbsent,
    Range,
    DeleteRange,
    Keys(KeysCommand),
    Local(LocalCommand),
}

/// A command that runs one operation for each of its keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum KeysCommand {
    MultiGet,
    Exists,
    Delete,
}

/// A command that does not touch the index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LocalCommand {
    Ping,
    Echo,
    Hello,
    Auth,
    Info,
    Client,
    Command,
    Config,
    Select,
    Quit,
    Multi,
    Exec,
    Discard,
    Watch,
    Unwatch,
}

pub(crate) struct Specification {
    pub(crate) name: &'static str,
    pub(crate) command: Command,
    /// The number of arguments with the name, or its negation if that is a minimum.
    pub(crate) arity: i64,
}

/// The frequent commands come first.
pub(crate) const SPECIFICATIONS: [Specification; 30] = {
    const fn specify(name: &'static str, command: Command, arity: i64) -> Specification {
        Specification { name, command, arity }
    }
    [
        specify("get", Command::Get, 2),
        specify("set", Command::Set, -3),
        specify("range", Command::Range, -3),
        specify("del", Command::Keys(KeysCommand::Delete), -2),
        specify("mget", Command::Keys(KeysCommand::MultiGet), -2),
        specify("exists", Command::Keys(KeysCommand::Exists), -2),
        specify("incr", Command::Increment { is_negated: false }, 2),
        specify("incrby", Command::Increment { is_negated: false }, 3),
        specify("decr", Command::Increment { is_negated: true }, 2),
        specify("decrby", Command::Increment { is_negated: true }, 3),
        specify("multi", Command::Local(LocalCommand::Multi), 1),
        specify("exec", Command::Local(LocalCommand::Exec), 1),
        specify("mset", Command::MultiSet, -3),
        specify("msetnx", Command::MultiSetAbsent, -3),
        specify("delrange", Command::DeleteRange, 3),
        specify("setnx", Command::SetAbsent, 3),
        specify("unlink", Command::Keys(KeysCommand::Delete), -2),
        specify("ping", Command::Local(LocalCommand::Ping), -1),
        specify("echo", Command::Local(LocalCommand::Echo), 2),
        specify("hello", Command::Local(LocalCommand::Hello), -1),
        specify("auth", Command::Local(LocalCommand::Auth), -2),
        specify("info", Command::Local(LocalCommand::Info), -1),
        specify("client", Command::Local(LocalCommand::Client), -2),
        specify("command", Command::Local(LocalCommand::Command), -1),
        specify("config", Command::Local(LocalCommand::Config), -2),
        specify("select", Command::Local(LocalCommand::Select), 2),
        specify("quit", Command::Local(LocalCommand::Quit), -1),
        specify("discard", Command::Local(LocalCommand::Discard), 1),
        specify("watch", Command::Local(LocalCommand::Watch), -2),
        specify("unwatch", Command::Local(LocalCommand::Unwatch), 1),
    ]
};

/// Why a command was not run. The message starts with its error code.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Refusal {
    #[error("ERR unknown command '{0}': Farleaf does not support it")]
    UnknownCommand(Quoted),
    #[error("ERR unknown subcommand '{1}': Farleaf does not support it in {0}")]
    UnknownSubcommand(&'static str, Quoted),
    #[error("ERR syntax error: Farleaf does not support the option '{1}' of {0}")]
    UnknownOption(&'static str, Quoted),
    #[error("ERR wrong number of arguments for '{0}' command")]
    WrongArity(&'static str),
    #[error("ERR {0}")]
    Invalid(&'static str),
    #[error("ERR {0}")]
    TooLarge(farleaf::Error),
    #[error("ERR Farleaf does not support '{0}' in a transaction")]
    NotInTransaction(Quoted),
    /// A command has waited for too long to be queued.
    #[error("TRYAGAIN {0}")]
    Expired(farleaf::Error),
    /// For the code `ERR`, phpredis raises no exception and returns what it returns for an absent key.
    #[error("EXECABORT Transaction discarded because of: {0}")]
    AbortingCommand(Box<Self>),
    #[error("EXECABORT Transaction discarded because of previous errors.")]
    AbortedTransaction,
    /// phpredis sends `DISCARD` from its destructor, where an exception would be fatal.
    #[error("ERR DISCARD follows several refused commands, so Farleaf closes the connection")]
    DiscardedTransaction,
    #[error(
        "ERR Farleaf does not support WATCH, since keys have no versions: use SET with IFEQ, or MSETNX"
    )]
    Watch,
    #[error("EXECABORT Transaction discarded because Farleaf does not support WATCH")]
    WatchedTransaction,
    #[error("ERR Farleaf does not support CLIENT REPLY, and closes the connection")]
    ReplySuppression,
    #[error("NOAUTH Authentication required.")]
    NotAuthenticated,
    #[error("WRONGPASS invalid username-password pair or user is disabled.")]
    WrongPassword,
    #[error("NOPROTO unsupported protocol version: Farleaf speaks 2 and 3")]
    UnknownProtocol,
}

/// The start of an argument as printable ASCII, so that it stays data in a reply or a terminal.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Quoted(String);

impl Quoted {
    pub(crate) fn new(argument: &[u8]) -> Self {
        Self(argument[..argument.len().min(MAX_QUOTED_BYTES)].escape_ascii().to_string())
    }
}

impl std::fmt::Display for Quoted {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.0)
    }
}

/// Returns whether `argument` is `keyword` in any letter case.
#[inline]
pub(crate) fn is_keyword(argument: &[u8], keyword: &str) -> bool {
    argument.eq_ignore_ascii_case(keyword.as_bytes())
}

#[inline]
pub(crate) fn find_specification(name: &[u8]) -> Option<&'static Specification> {
    SPECIFICATIONS.iter().find(|specification| is_keyword(name, specification.name))
}

/// Identifies a request that has a name, and checks its number of arguments.
#[inline]
pub(crate) fn identify_command(arguments: Arguments<'_>) -> Result<Command, Refusal> {
    let name = arguments.get(0);
    let specification =
        find_specification(name).ok_or_else(|| Refusal::UnknownCommand(Quoted::new(name)))?;
    let (count, arity) = (arguments.len() as i64, specification.arity);
    if count == arity || (arity < 0 && count >= -arity) {
        Ok(specification.command)
    } else {
        Err(Refusal::WrongArity(specification.name))
    }
}
