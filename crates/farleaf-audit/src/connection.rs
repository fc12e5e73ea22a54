//! Sends requests over RESP and records their outcomes. It never resends a command.

use std::{ops::Range, time::Duration};

use anyhow::Result;
use redis::{Cmd, Value};

use crate::encoding::{ABSENT, Key, LEDGER_ACCOUNTS, Namespace, decode_value, encode_value};
use crate::history::{Clock, Condition, Operation, Outcome, Request};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// Longer than twice the timeout of a server, so that its own verdict is recorded.
const REPLY_TIMEOUT: Duration = Duration::from_secs(12);

/// A connection to one compute server. It must be dropped after an [`Outcome::NoReply`].
pub struct Connection {
    stream: redis::Connection,
    server: usize,
    namespace: Namespace,
    clock: Clock,
}

impl Connection {
    /// Connects to `address`, and authenticates if `FARLEAF_PASSWORD` is set.
    pub fn open(address: &str, server: usize, namespace: Namespace, clock: Clock) -> Result<Self> {
        let mut stream = redis::Client::open(format!("redis://{address}"))?
            .get_connection_with_timeout(CONNECT_TIMEOUT)?;
        stream.set_read_timeout(Some(REPLY_TIMEOUT))?;
        stream.set_write_timeout(Some(REPLY_TIMEOUT))?;
        if let Ok(password) = std::env::var("FARLEAF_PASSWORD") {
            redis::cmd("AUTH").arg(password.trim()).exec(&mut stream)?;
        }
        Ok(Self { stream, server, namespace, clock })
    }

    /// Sends `requests` as one pipeline, in which only the last may be a scan.
    pub fn run_pipeline(&mut self, requests: Vec<Request>) -> Vec<Operation> {
        let bytes: Vec<u8> = requests
            .iter()
            .flat_map(|request| self.encode_request(request, None).get_packed_command())
            .collect();
        let start_ns = self.clock.get_time_ns();
        let mut is_open = self.stream.send_packed_command(&bytes).is_ok();
        let complete_request = |request| {
            let outcome = is_open.then(|| self.receive_outcome(&request).ok()).flatten();
            is_open = outcome.is_some();
            Operation {
                server: self.server,
                start_ns,
                end_ns: self.clock.get_time_ns(),
                request,
                outcome: outcome.unwrap_or(Outcome::NoReply),
            }
        };
        requests.into_iter().map(complete_request).collect()
    }

    /// Sends `requests` between `MULTI` and `EXEC`. None may be on a range, and a transfer must be the only one.
    pub fn run_transaction(&mut self, requests: Vec<Request>) -> Vec<Operation> {
        let mut commands = Vec::from_iter(requests.iter().map(|it| self.encode_request(it, None)));
        if let [Request::Transfer { target, .. }] = requests[..] {
            commands.push(redis::cmd("INCR").arg(self.namespace.encode_account(target)).clone());
        }
        let start_ns = self.clock.get_time_ns();
        let reply = self.execute_transaction(&commands).ok();
        let (server, end_ns) = (self.server, self.clock.get_time_ns());
        let complete_request = |(index, request): (usize, Request)| {
            let outcome = match &reply {
                None => Outcome::NoReply,
                Some(Value::Array(replies))
                    if replies.len() == commands.len()
                        && !matches!(request, Request::Transfer { .. }) =>
                {
                    decode_reply(&request, replies[index].clone())
                }
                Some(reply) => decode_reply(&request, reply.clone()),
            };
            Operation { server, start_ns, end_ns, request, outcome }
        };
        requests.into_iter().enumerate().map(complete_request).collect()
    }

    /// Reads the ledger from a new snapshot, one key at a time.
    pub fn read_snapshot(&mut self) -> Operation {
        let (server, request, start_ns) =
            (self.server, Request::ReadSnapshot, self.clock.get_time_ns());
        let creation = self.execute_command(&self.encode_request(&request, None));
        let end_ns = self.clock.get_time_ns();
        let reply = creation.and_then(|reply| match reply {
            Value::BulkString(id) => self.read_accounts(&id),
            error => Ok(error),
        });
        let outcome = reply.map_or(Outcome::NoReply, |reply| decode_reply(&request, reply));
        Operation { server, start_ns, end_ns, request, outcome }
    }

    /// Returns the keys of the ledger in the snapshot `id` as an array, or the first error, and releases that.
    fn read_accounts(&mut self, id: &[u8]) -> Result<Value> {
        let read_account = |index| {
            let key = self.namespace.encode_account(index);
            self.execute_command(redis::cmd("SNAPSHOT").arg("GET").arg(id).arg(key))
        };
        let replies = (0..=LEDGER_ACCOUNTS).map(read_account).collect::<Result<Vec<_>>>()?;
        self.execute_command(redis::cmd("SNAPSHOT").arg("RELEASE").arg(id))?;
        let error = replies.iter().find(|reply| matches!(reply, Value::ServerError(_))).cloned();
        Ok(error.unwrap_or(Value::Array(replies)))
    }

    fn execute_command(&mut self, command: &Cmd) -> Result<Value> {
        self.stream.send_packed_command(&command.get_packed_command())?;
        Ok(self.stream.recv_response()?)
    }

    /// Returns the first error among the replies, or else the reply to `EXEC`.
    fn execute_transaction(&mut self, commands: &[Cmd]) -> Result<Value> {
        let (multi, exec) = (redis::cmd("MULTI"), redis::cmd("EXEC"));
        let all_commands = || [&multi].into_iter().chain(commands).chain([&exec]);
        let bytes = Vec::from_iter(all_commands().flat_map(Cmd::get_packed_command));
        self.stream.send_packed_command(&bytes)?;
        let mut result = Value::Nil;
        for _ in all_commands() {
            let reply = self.stream.recv_response()?;
            if !matches!(result, Value::ServerError(_)) {
                result = reply;
            }
        }
        Ok(result)
    }

    fn encode_bounds(&self, range: &Range<Key>) -> [Vec<u8>; 2] {
        [(b"[", range.start), (b"(", range.end)]
            .map(|(kind, key)| [&kind[..], &self.namespace.encode_bound(key)].concat())
    }

    fn encode_request(&self, request: &Request, cursor: Option<&[u8]>) -> Cmd {
        let mut command = Cmd::new();
        match *request {
            Request::Get(key) => command.arg("GET").arg(self.namespace.encode_key(key)),
            Request::Delete(key) => command.arg("DEL").arg(self.namespace.encode_key(key)),
            Request::Set { key, value, condition, returns_previous } => {
                command.arg("SET").arg(self.namespace.encode_key(key));
                command.arg(encode_value(key, value));
                match condition {
                    Condition::Always => &mut command,
                    Condition::Equals(ABSENT) => command.arg("NX"),
                    Condition::Equals(old) => command.arg("IFEQ").arg(encode_value(key, old)),
                    Condition::Differs(_) => command.arg("XX"),
                }
                .arg(returns_previous.then_some("GET"))
            }
            Request::DeleteRange(ref range) => {
                command.arg("DELRANGE").arg(&self.encode_bounds(range))
            }
            Request::Scan { ref range, is_reverse, page_limit } => {
                let mut bounds = self.encode_bounds(range);
                if let Some(cursor) = cursor {
                    bounds[usize::from(is_reverse)] = cursor.to_vec();
                }
                command.arg("RANGE").arg(&bounds).arg(is_reverse.then_some("REV"));
                command.arg("LIMIT").arg(page_limit)
            }
            Request::Transfer { source, .. } => {
                command.arg("DECR").arg(self.namespace.encode_account(source))
            }
            Request::Count => {
                command.arg("INCR").arg(self.namespace.encode_account(LEDGER_ACCOUNTS))
            }
            Request::ReadSnapshot => command.arg("SNAPSHOT").arg("CREATE"),
            Request::ReadLedger => {
                let keys = (0..=LEDGER_ACCOUNTS).map(|index| self.namespace.encode_account(index));
                command.arg("MGET").arg(Vec::from_iter(keys))
            }
        };
        command
    }

    fn receive_outcome(&mut self, request: &Request) -> Result<Outcome> {
        let mut entries = Vec::new();
        loop {
            let reply = self.stream.recv_response()?;
            let Request::Scan { page_limit, .. } = *request else {
                return Ok(decode_reply(request, reply));
            };
            let page = redis::from_redis_value_ref::<(Option<Vec<u8>>, Vec<Vec<u8>>)>(&reply);
            let Ok((cursor, fields)) = page else {
                return Ok(decode_reply(request, reply));
            };
            let (pairs, remainder) = fields.as_chunks();
            if !remainder.is_empty() || pairs.len() > page_limit as usize {
                return Ok(Outcome::Invalid(format!("a page of {} fields", fields.len())));
            }
            entries
                .extend(pairs.iter().map(|[key, value]| self.namespace.decode_entry(key, value)));
            let Some(cursor) = cursor else {
                return Ok(Outcome::Entries(entries));
            };
            let command = self.encode_request(request, Some(&cursor));
            self.stream.send_packed_command(&command.get_packed_command())?;
        }
    }
}

fn decode_reply(request: &Request, reply: Value) -> Outcome {
    use Request::{Delete, DeleteRange, Get, Set};
    match (request, reply) {
        (_, Value::ServerError(error)) if matches!(error.code(), "TRYAGAIN" | "OOM") => {
            Outcome::NotApplied
        }
        (Request::ReadSnapshot, Value::ServerError(error)) if error.code() == "NOSNAPSHOT" => {
            Outcome::NotApplied
        }
        // A command of the transaction has timed out before it was queued.
        (_, Value::ServerError(error))
            if error.code() == "EXECABORT"
                && error.details().is_some_and(|it| it.contains("TRYAGAIN")) =>
        {
            Outcome::NotApplied
        }
        (_, Value::ServerError(error)) if error.code() == "UNKNOWN" => Outcome::Unknown,
        (Get(_) | Set { returns_previous: true, .. }, Value::Nil) => Outcome::Value(ABSENT),
        (Get(key) | Set { key, returns_previous: true, .. }, Value::BulkString(bytes)) => {
            Outcome::Value(decode_value(*key, &bytes))
        }
        (Set { returns_previous: false, .. }, Value::Okay) => Outcome::Changed(true),
        (Set { condition, .. }, Value::Nil) if *condition != Condition::Always => {
            Outcome::Changed(false)
        }
        (Delete(_), Value::Int(count @ 0..=1)) => Outcome::Changed(count > 0),
        (DeleteRange(_), Value::Int(count @ 0..)) => Outcome::DeletedCount(count as u64),
        (Request::Count, Value::Int(sum)) => Outcome::Numbers(vec![sum]),
        (Request::Transfer { .. } | Request::ReadLedger | Request::ReadSnapshot, reply)
            if let Ok(numbers) = redis::from_redis_value_ref::<Vec<Option<i64>>>(&reply) =>
        {
            Outcome::Numbers(numbers.into_iter().map(Option::unwrap_or_default).collect())
        }
        (_, reply) => Outcome::Invalid(format!("{reply:?}").chars().take(200).collect()),
    }
}
