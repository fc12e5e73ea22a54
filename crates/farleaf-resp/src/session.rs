//! The settings of one connection, and the commands that read or change them.

use std::net::SocketAddr;
use std::time::Instant;

use crate::clients::{ListedClient, parse_name};
use crate::commands::{Command, LocalCommand, Quoted, Refusal, identify_command, is_keyword};
use crate::encoder::{Encoder, Protocol};
use crate::introspection::{COMPATIBLE_VERSION, write_commands, write_config, write_info};
use crate::parser::Arguments;
use crate::shared::Shared;
use crate::snapshots::Snapshots;
use crate::transaction::{Transaction, TransactionState};
use crate::users::{DEFAULT_USER, Role};

/// These libraries wait for the reply to `WATCH` and raise its error. They then return the connection to their pool
/// without `UNWATCH`, so its next `EXEC` is that of another caller.
const WATCH_AWAITING_LIBRARIES: [&str; 3] = ["redis-py", "valkey-py", "jedis"];

pub(crate) struct Session {
    client: ListedClient,
    pub(crate) protocol: Protocol,
    /// Since when the client has had to send the password, unless it has.
    pub(crate) unauthenticated_since: Option<Instant>,
    /// Whether it has sent a valid password, also before a `RESET`.
    pub(crate) has_logged_in: bool,
    role: Role,
    transaction: TransactionState,
    pub(crate) snapshots: Snapshots,
    /// `WATCH` was refused. The client may not have noticed that reply, so its next `EXEC` fails too.
    has_watched: bool,
    has_sent_hello: bool,
    /// Whether the library of the client is go-redis, if it has named one.
    is_go_redis: Option<bool>,
}

impl Session {
    pub(crate) fn new(shared: &Shared, address: SocketAddr) -> Self {
        let mut session = Self {
            client: shared.clients.add_client(address),
            protocol: Protocol::default(),
            unauthenticated_since: None,
            has_logged_in: false,
            role: Role::ReadOnly,
            transaction: TransactionState::None,
            snapshots: Snapshots::default(),
            has_watched: false,
            has_sent_hello: false,
            is_go_redis: None,
        };
        session.log_out(shared);
        session
    }

    fn log_out(&mut self, shared: &Shared) {
        let is_open = shared.options.users.is_empty();
        // A `RESET` before the login does not extend the time for it.
        self.unauthenticated_since = self.unauthenticated_since.or((!is_open).then(Instant::now));
        self.set_user(DEFAULT_USER, if is_open { Role::Admin } else { Role::ReadOnly });
    }

    fn set_user(&mut self, name: &str, role: Role) {
        self.role = role;
        self.client.with_record(|record| name.clone_into(&mut record.user));
    }

    /// Returns the address and the name of the client.
    pub(crate) fn describe_client(&self) -> (SocketAddr, String) {
        self.client.with_record(|record| (record.address, record.name.clone()))
    }

    /// Logs who has sent the `DELRANGE` in `arguments`.
    #[cold]
    pub(crate) fn log_range_delete(&self, arguments: Arguments<'_>) {
        let (client, user) =
            self.client.with_record(|record| (record.address, record.user.clone()));
        let [min, max] = [1, 2].map(|index| arguments.get(index).escape_ascii());
        tracing::info!(%client, user, %min, %max, "deleting a range");
    }

    /// Returns whether the client may be go-redis 9, which resends a pipeline after `TRYAGAIN`. That
    /// library need not name itself, but always sends `HELLO`.
    #[inline]
    pub(crate) fn may_resend_pipelines(&self) -> bool {
        self.is_go_redis.unwrap_or(self.has_sent_hello)
    }

    /// Identifies the command in `arguments`, if this session may run it.
    #[inline]
    pub(crate) fn admit_command(&self, arguments: Arguments<'_>) -> Result<Command, Refusal> {
        use LocalCommand::{Auth, Discard, Exec, Hello, Quit, Reset};
        match identify_command(arguments, self.role) {
            result @ Ok(Command::Local(Quit | Reset)) => result,
            result @ Ok(Command::Local(Auth | Hello)) if !self.is_in_transaction() => result,
            _ if self.unauthenticated_since.is_some() => Err(Refusal::NotAuthenticated),
            result @ (Ok(Command::Local(Exec | Discard)) | Err(Refusal::WrongArity("exec"))) => {
                result
            }
            _ if matches!(self.transaction, TransactionState::Aborted { .. }) => {
                Err(Refusal::AbortedTransaction)
            }
            result => result,
        }
    }

    /// Returns whether `MULTI` has been sent, and neither `EXEC` nor `DISCARD` since.
    #[inline]
    pub(crate) fn is_in_transaction(&self) -> bool {
        !matches!(self.transaction, TransactionState::None)
    }

    /// Returns whether a transaction is open, and has no write.
    pub(crate) fn has_read_only_transaction(&self) -> bool {
        matches!(&self.transaction, TransactionState::Open(it) if it.is_read_only())
    }

    /// Returns the largest size of the values in the reply to the next `EXEC`.
    pub(crate) fn get_max_value_bytes(&self) -> usize {
        match &self.transaction {
            TransactionState::Open(transaction) => transaction.get_max_value_bytes(),
            _ => 0,
        }
    }

    /// Returns whether `command` is added to a transaction instead of running.
    #[inline]
    pub(crate) fn queues_command(&self, command: Command) -> bool {
        use LocalCommand::{Discard, Exec, Quit, Reset};
        self.is_in_transaction()
            && !matches!(command, Command::Local(Exec | Discard | Quit | Reset))
    }

    /// Returns the memory that the queued commands take.
    #[inline]
    pub(crate) fn get_queued_bytes(&self) -> usize {
        match &self.transaction {
            TransactionState::Open(transaction) => transaction.get_used_bytes(),
            _ => 0,
        }
    }

    /// Makes the later commands of the open transaction fail, if there is one.
    pub(crate) fn abort_transaction(&mut self) {
        if let TransactionState::Open(_) = self.transaction {
            self.transaction = TransactionState::Aborted { refused_count: 0 };
        }
    }

    /// Aborts the transaction, if there is one, and returns the reply to the command with `refusal`.
    pub(crate) fn record_refusal(&mut self, refusal: Refusal) -> Refusal {
        match &mut self.transaction {
            TransactionState::None => {}
            // As in Valkey, a refused `EXEC` ends the transaction.
            _ if refusal == Refusal::WrongArity("exec") => {
                _ = self.take_transaction();
                return Refusal::AbortingCommand(Box::new(refusal));
            }
            TransactionState::Open(_) => {
                self.transaction = TransactionState::Aborted { refused_count: 1 };
                return Refusal::AbortingCommand(Box::new(refusal));
            }
            TransactionState::Aborted { refused_count } => *refused_count += 1,
        }
        refusal
    }

    /// Adds `command` to the open transaction, and appends its reply to `bytes`, which is empty.
    pub(crate) fn queue_command(
        &mut self,
        command: Command,
        arguments: Arguments<'_>,
        shared: &Shared,
        bytes: &mut Vec<u8>,
    ) -> Result<(), Refusal> {
        use LocalCommand::{Echo, Ping, Select};
        if let Command::Local(local @ (Ping | Echo | Select)) = command {
            self.run_command(local, arguments, shared, bytes)?;
        }
        let TransactionState::Open(transaction) = &mut self.transaction else {
            unreachable!("an aborted transaction admits no command")
        };
        match bytes.is_empty() {
            true => transaction.add_command(command, arguments)?,
            false => transaction.add_literal(bytes)?,
        }
        bytes.clear();
        Encoder { bytes, protocol: self.protocol }.write_status("QUEUED");
        Ok(())
    }

    /// Ends the transaction for its `EXEC`, and returns its commands if they may run.
    pub(crate) fn take_transaction(&mut self) -> Result<Box<Transaction>, Refusal> {
        let has_watched = std::mem::take(&mut self.has_watched);
        match std::mem::take(&mut self.transaction) {
            TransactionState::Open(_) if has_watched => Err(Refusal::WatchedTransaction),
            TransactionState::Open(transaction) => Ok(transaction),
            _ => Err(Refusal::AbortedTransaction),
        }
    }

    /// Runs `command` and appends its reply to `bytes`. A refused command appends nothing.
    pub(crate) fn run_command(
        &mut self,
        command: LocalCommand,
        arguments: Arguments<'_>,
        shared: &Shared,
        bytes: &mut Vec<u8>,
    ) -> Result<(), Refusal> {
        let mut encoder = Encoder { bytes, protocol: self.protocol };
        match (command, arguments.len()) {
            (LocalCommand::Ping, 1) => encoder.write_status("PONG"),
            (LocalCommand::Ping | LocalCommand::Echo, 2) => encoder.write_bulk(arguments.get(1)),
            (LocalCommand::Ping | LocalCommand::Echo, _) => {
                return Err(Refusal::WrongArity("ping"));
            }
            (LocalCommand::Hello, _) => {
                self.negotiate_protocol(arguments, shared)?;
                encoder.protocol = self.protocol;
                self.write_hello(&mut encoder);
            }
            (LocalCommand::Auth, 2) if shared.options.users.is_empty() => {
                // Clients recognize the start of this message.
                return Err(Refusal::Invalid(
                    "AUTH <password> called without any password configured for the default user",
                ));
            }
            (LocalCommand::Auth, count @ (2 | 3)) => {
                let user = if count == 3 { arguments.get(1) } else { DEFAULT_USER.as_bytes() };
                self.authenticate(user, arguments.get(count - 1), shared)?;
                encoder.write_status("OK");
            }
            (LocalCommand::Auth, _) => return Err(Refusal::WrongArity("auth")),
            (LocalCommand::Info, _) => write_info(arguments, shared, &mut encoder)?,
            (LocalCommand::Client, _) => self.run_client_command(arguments, &mut encoder)?,
            (LocalCommand::Command, _) => write_commands(arguments, &mut encoder)?,
            (LocalCommand::Config, _) => write_config(arguments, shared, &mut encoder)?,
            (LocalCommand::SlowLog, _) => shared.slow_log.run_command(arguments, &mut encoder)?,
            (LocalCommand::Select, _) if arguments.get(1) != b"0" => {
                return Err(Refusal::Invalid("DB index is out of range: SELECT accepts only 0"));
            }
            (LocalCommand::Select | LocalCommand::Quit, _) => encoder.write_status("OK"),
            (LocalCommand::Reset, _) => {
                self.set_protocol(Protocol::default());
                self.client.with_record(|record| record.name.clear());
                self.log_out(shared);
                (self.transaction, self.has_watched) = (TransactionState::None, false);
                self.snapshots = Snapshots::default();
                encoder.write_status("RESET");
            }
            (LocalCommand::Multi, _) => {
                self.transaction = TransactionState::Open(Box::default());
                encoder.write_status("OK");
            }
            (LocalCommand::Exec, _) => return Err(Refusal::Invalid("EXEC without MULTI")),
            (LocalCommand::Discard, _) => {
                match std::mem::take(&mut self.transaction) {
                    TransactionState::None => {
                        return Err(Refusal::Invalid("DISCARD without MULTI"));
                    }
                    TransactionState::Aborted { refused_count: 2.. } => {
                        return Err(Refusal::DiscardedTransaction);
                    }
                    _ => self.has_watched = false,
                }
                encoder.write_status("OK");
            }
            (LocalCommand::Watch, _) => {
                self.has_watched = self.client.with_record(|record| {
                    !WATCH_AWAITING_LIBRARIES.iter().any(|it| record.library_name.starts_with(it))
                });
                return Err(Refusal::Watch);
            }
            (LocalCommand::Unwatch, _) => {
                self.has_watched = false;
                encoder.write_status("OK");
            }
        }
        Ok(())
    }

    fn authenticate(
        &mut self,
        user: &[u8],
        password: &[u8],
        shared: &Shared,
    ) -> Result<(), Refusal> {
        let users = &shared.options.users;
        let name = users.find_name(user);
        let Some(role) = users.authenticate(user, password) else {
            if shared.failed_login_log.admit_line() {
                let (client, _) = self.describe_client();
                tracing::warn!(%client, user = name.unwrap_or("(unknown)"), "a login has failed");
            }
            return Err(Refusal::WrongPassword);
        };
        self.set_user(name.unwrap_or(DEFAULT_USER), role);
        (self.unauthenticated_since, self.has_logged_in) = (None, true);
        Ok(())
    }

    /// `HELLO [version [AUTH user password] [SETNAME name]]`
    fn negotiate_protocol(
        &mut self,
        arguments: Arguments<'_>,
        shared: &Shared,
    ) -> Result<(), Refusal> {
        let mut options = arguments.iter_from(1);
        let protocol = match options.next() {
            None => self.protocol,
            Some(b"2") => Protocol::Resp2,
            Some(b"3") => Protocol::Resp3,
            Some(_) => return Err(Refusal::UnknownProtocol),
        };
        let (mut credentials, mut name) = (None, None);
        while let Some(option) = options.next() {
            // The message quotes no argument, since any of them could be the password.
            let mut take_operand = || options.next().ok_or(Refusal::WrongArity("hello"));
            if is_keyword(option, "AUTH") {
                credentials = Some((take_operand()?, take_operand()?));
            } else if is_keyword(option, "SETNAME") {
                name = Some(parse_name(take_operand()?)?);
            } else {
                return Err(Refusal::Invalid(
                    "syntax error: the options of HELLO are AUTH and SETNAME",
                ));
            }
        }
        // Every argument is checked first, because a refused command changes nothing.
        if let Some((user, password)) = credentials {
            self.authenticate(user, password, shared)?;
        }
        if self.unauthenticated_since.is_some() {
            return Err(Refusal::NotAuthenticated);
        }
        if let Some(name) = name {
            self.client.with_record(|record| record.name = name);
        }
        self.set_protocol(protocol);
        self.has_sent_hello = true;
        Ok(())
    }

    fn set_protocol(&mut self, protocol: Protocol) {
        self.protocol = protocol;
        self.client.with_record(|record| record.protocol = protocol);
    }

    fn write_hello(&self, encoder: &mut Encoder<'_>) {
        encoder.start_map(7);
        for text in ["server", "farleaf", "version", COMPATIBLE_VERSION, "proto"] {
            encoder.write_bulk(text.as_bytes());
        }
        encoder.write_integer(self.protocol as i64);
        encoder.write_bulk(b"id");
        encoder.write_integer(self.client.id);
        for text in ["mode", "standalone", "role", "master", "modules"] {
            encoder.write_bulk(text.as_bytes());
        }
        encoder.start_array(0);
    }

    fn run_client_command(
        &mut self,
        arguments: Arguments<'_>,
        encoder: &mut Encoder<'_>,
    ) -> Result<(), Refusal> {
        match (arguments.get(1).to_ascii_uppercase().as_slice(), arguments.len()) {
            (b"ID", 2) => encoder.write_integer(self.client.id),
            (b"INFO", 2) => self.client.write_info(encoder),
            (b"LIST", _) if self.role < Role::Admin => {
                return Err(Refusal::NotPermitted("client|list"));
            }
            (b"LIST", _) => self.client.write_list(arguments, encoder)?,
            (b"GETNAME", 2) => self.client.with_record(|record| {
                encoder
                    .write_optional_bulk(Some(record.name.as_bytes()).filter(|it| !it.is_empty()));
            }),
            (b"SETNAME", 3) => {
                let name = parse_name(arguments.get(2))?;
                self.client.with_record(|record| record.name = name);
                encoder.write_status("OK");
            }
            (b"SETINFO", 4) => {
                let (option, text) = (arguments.get(2), parse_name(arguments.get(3))?);
                if is_keyword(option, "LIB-NAME") {
                    self.is_go_redis = Some(text.starts_with("go-redis"));
                    self.client.with_record(|record| record.library_name = text);
                } else if is_keyword(option, "LIB-VER") {
                    self.client.with_record(|record| record.library_version = text);
                } else {
                    return Err(Refusal::UnknownOption("CLIENT SETINFO", Quoted::new(option)));
                }
                encoder.write_status("OK");
            }
            (b"REPLY", 3) if !is_keyword(arguments.get(2), "ON") => {
                return Err(Refusal::ReplySuppression);
            }
            (b"ID" | b"INFO" | b"GETNAME" | b"SETNAME" | b"SETINFO", _) => {
                return Err(Refusal::WrongArity("client"));
            }
            _ => return Err(Refusal::UnknownSubcommand("CLIENT", Quoted::new(arguments.get(1)))),
        }
        Ok(())
    }
}
