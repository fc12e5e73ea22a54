//! The table of commands, and the errors that refuse one.

use crate::parser::Arguments;
use crate::users::Role;

/// An error quotes at most this much of an argument.
const MAX_QUOTED_BYTES: usize = 48;
/// Options may repeat, so only this limit on the arguments of a command bounds the time to parse them.
const MAX_OPTION_ARGUMENTS: i64 = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Command {
    Key(KeyCommand),
    Keys(KeysCommand),
    Range(RangeCommand),
    Batch(BatchCommand),
    Snapshot,
    Local(LocalCommand),
}

/// A command that runs one operation on one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum KeyCommand {
    Get,
    Describe(Property),
    Set,
    SetAbsent,
    GetDelete,
    /// `INCR` or `INCRBY`, or their negations.
    Increment {
        is_negated: bool,
    },
}

/// What a command returns instead of a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Property {
    Type,
    Length,
    TimeToLive,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RangeCommand {
    Range,
    Delete,
    Count,
    Size,
    Scan,
}

/// A command that runs as an atomic batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum BatchCommand {
    MultiSet,
    MultiSetAbsent,
    Once,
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
    SlowLog,
    Select,
    Quit,
    Reset,
    Multi,
    Exec,
    Discard,
    Watch,
    Unwatch,
}

/// What a command has access to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Class {
    Read,
    Write,
    /// The settings of the server.
    Admin,
    /// Its own connection, or what clients ask for when they connect.
    Connection,
}

impl Class {
    pub(crate) const ALL: [Self; 4] = [Self::Read, Self::Write, Self::Admin, Self::Connection];

    /// Returns the name of its ACL category in Valkey.
    pub(crate) fn get_name(self) -> &'static str {
        ["read", "write", "admin", "connection"][self as usize]
    }
}

pub(crate) struct Specification {
    pub(crate) name: &'static str,
    pub(crate) command: Command,
    /// The number of arguments with the name, or its negation if that is a minimum.
    pub(crate) arity: i64,
    pub(crate) class: Class,
}

impl Specification {
    fn has_options(&self) -> bool {
        matches!(
            self.command,
            Command::Key(KeyCommand::Set)
                | Command::Range(_)
                | Command::Snapshot
                | Command::Local(LocalCommand::Hello)
        )
    }

    #[inline]
    fn get_required_role(&self) -> Role {
        match (self.class, self.command) {
            (Class::Admin, _) | (_, Command::Range(RangeCommand::Delete)) => Role::Admin,
            (Class::Write, _) => Role::ReadWrite,
            (Class::Read | Class::Connection, _) => Role::ReadOnly,
        }
    }
}

/// The frequent commands come first.
pub(crate) const SPECIFICATIONS: &[Specification] = {
    use Class::{Admin, Connection, Read, Write};
    use Command::{Batch, Key, Keys, Local, Range};
    const fn specify(
        name: &'static str,
        command: Command,
        arity: i64,
        class: Class,
    ) -> Specification {
        Specification { name, command, arity, class }
    }
    &[
        specify("get", Key(KeyCommand::Get), 2, Read),
        specify("set", Key(KeyCommand::Set), -3, Write),
        specify("range", Range(RangeCommand::Range), -3, Read),
        specify("del", Keys(KeysCommand::Delete), -2, Write),
        specify("mget", Keys(KeysCommand::MultiGet), -2, Read),
        specify("exists", Keys(KeysCommand::Exists), -2, Read),
        specify("incr", Key(KeyCommand::Increment { is_negated: false }), 2, Write),
        specify("incrby", Key(KeyCommand::Increment { is_negated: false }), 3, Write),
        specify("decr", Key(KeyCommand::Increment { is_negated: true }), 2, Write),
        specify("decrby", Key(KeyCommand::Increment { is_negated: true }), 3, Write),
        specify("multi", Local(LocalCommand::Multi), 1, Connection),
        specify("exec", Local(LocalCommand::Exec), 1, Connection),
        specify("mset", Batch(BatchCommand::MultiSet), -3, Write),
        specify("msetnx", Batch(BatchCommand::MultiSetAbsent), -3, Write),
        specify("once", Batch(BatchCommand::Once), -4, Write),
        specify("setnx", Key(KeyCommand::SetAbsent), 3, Write),
        specify("getdel", Key(KeyCommand::GetDelete), 2, Write),
        specify("unlink", Keys(KeysCommand::Delete), -2, Write),
        specify("delrange", Range(RangeCommand::Delete), 3, Write),
        specify("countrange", Range(RangeCommand::Count), -3, Read),
        specify("scan", Range(RangeCommand::Scan), -2, Read),
        specify("snapshot", Command::Snapshot, -2, Read),
        specify("dbsize", Range(RangeCommand::Size), 1, Read),
        specify("type", Key(KeyCommand::Describe(Property::Type)), 2, Read),
        specify("strlen", Key(KeyCommand::Describe(Property::Length)), 2, Read),
        specify("ttl", Key(KeyCommand::Describe(Property::TimeToLive)), 2, Read),
        specify("pttl", Key(KeyCommand::Describe(Property::TimeToLive)), 2, Read),
        specify("ping", Local(LocalCommand::Ping), -1, Connection),
        specify("echo", Local(LocalCommand::Echo), 2, Connection),
        specify("hello", Local(LocalCommand::Hello), -1, Connection),
        specify("auth", Local(LocalCommand::Auth), -2, Connection),
        specify("info", Local(LocalCommand::Info), -1, Connection),
        specify("client", Local(LocalCommand::Client), -2, Connection),
        specify("command", Local(LocalCommand::Command), -1, Connection),
        specify("config", Local(LocalCommand::Config), -2, Admin),
        specify("slowlog", Local(LocalCommand::SlowLog), -2, Admin),
        specify("select", Local(LocalCommand::Select), 2, Connection),
        specify("quit", Local(LocalCommand::Quit), -1, Connection),
        specify("reset", Local(LocalCommand::Reset), 1, Connection),
        specify("discard", Local(LocalCommand::Discard), 1, Connection),
        specify("watch", Local(LocalCommand::Watch), -2, Connection),
        specify("unwatch", Local(LocalCommand::Unwatch), 1, Connection),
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
    #[error("ERR unknown {0} name '{1}'")]
    UnknownName(&'static str, Quoted),
    #[error("ERR wrong number of arguments for '{0}' command")]
    WrongArity(&'static str),
    #[error("ERR {0}")]
    Invalid(&'static str),
    #[error("ERR {0}")]
    TooLarge(farleaf::Error),
    #[error("ERR Farleaf does not support '{0}' in a transaction")]
    NotInTransaction(Quoted),
    #[error("ERR ONCE takes a command on keys, and not '{0}'")]
    NotInOnce(Quoted),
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
    #[error(
        "NOSNAPSHOT this connection has no snapshot '{0}': only the one that has created it can use it"
    )]
    UnknownSnapshot(Quoted),
    #[error("NOAUTH Authentication required.")]
    NotAuthenticated,
    #[error("NOPERM this user has no permissions to run the '{0}' command")]
    NotPermitted(&'static str),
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
    // These are the first specifications, and the only ones whose search would be noticeable.
    match name {
        b"GET" | b"get" => Some(&SPECIFICATIONS[0]),
        b"SET" | b"set" => Some(&SPECIFICATIONS[1]),
        _ => SPECIFICATIONS.iter().find(|specification| is_keyword(name, specification.name)),
    }
}

/// Identifies a request that has a name, and checks its number of arguments and that `role` may run it.
#[inline]
pub(crate) fn identify_command(arguments: Arguments<'_>, role: Role) -> Result<Command, Refusal> {
    let name = arguments.get(0);
    let specification =
        find_specification(name).ok_or_else(|| Refusal::UnknownCommand(Quoted::new(name)))?;
    let (count, arity) = (arguments.len() as i64, specification.arity);
    if role < specification.get_required_role() {
        Err(Refusal::NotPermitted(specification.name))
    } else if count > MAX_OPTION_ARGUMENTS && specification.has_options() {
        Err(Refusal::Invalid("a command with options has at most 1024 arguments"))
    } else if count == arity || (arity < 0 && count >= -arity) {
        Ok(specification.command)
    } else {
        Err(Refusal::WrongArity(specification.name))
    }
}
