//! Translates `MSET`, `MSETNX`, `ONCE` and the commands between `MULTI` and `EXEC` into atomic batches.

use farleaf::{
    BatchOperation, Error, MAX_BATCH_KEY_BYTES, MAX_BATCH_OPERATIONS, MAX_VALUE_BYTES, Request,
    WriteBatch,
};
use rustc_hash::FxHashSet;

use crate::commands::{BatchCommand, Command, Quoted, Refusal, identify_command};
use crate::parser::Arguments;
use crate::reply_format::{BatchReply, Source};
use crate::requests::{check_key, check_value, create_key_request, parse_single_key};
use crate::users::Role;

/// Bounds the arguments of the queued commands, and the replies of those that need no operation.
const MAX_TRANSACTION_BYTES: usize = 4 << 20;
/// A result of a batch cannot be read again later, so its values must fit in the largest reply.
const MAX_RETURNED_VALUES: usize = 1024;

/// The commands of one batch. Each is a group, so its failed condition cancels no other.
#[derive(Default)]
pub(crate) struct Transaction {
    batch: WriteBatch,
    reply: BatchReply,
    argument_bytes: usize,
    key_bytes: usize,
    returned_count: usize,
}

impl Transaction {
    /// Returns about how much memory it takes.
    pub(crate) fn get_used_bytes(&self) -> usize {
        self.argument_bytes + size_of_val(self.batch.get_operations()) + self.reply.get_used_bytes()
    }

    /// Adds a command that reads or writes keys. After an error, the transaction must be dropped.
    pub(crate) fn add_command(
        &mut self,
        mut command: Command,
        mut arguments: Arguments<'_>,
    ) -> Result<(), Refusal> {
        self.batch.start_group();
        if command == Command::Batch(BatchCommand::Once) {
            self.batch.apply_once(check_key(arguments.get(1))?);
            self.count_operation()?;
            self.reply.add_source(Source::IdempotencyKey);
            arguments = arguments.skip(2);
            // Whoever may run `ONCE` may run each command that passes the next check.
            command = identify_command(arguments, Role::Admin)?;
            if let Command::Batch(BatchCommand::Once) | Command::Range(_) | Command::Local(_) =
                command
            {
                return Err(Refusal::NotInOnce(Quoted::new(arguments.get(0))));
            }
        }
        let source = match command {
            Command::Keys(command) => {
                for key in arguments.iter_from(1) {
                    self.add_request(create_key_request(command, check_key(key)?))?;
                }
                Source::Keys(command, arguments.len() - 1)
            }
            Command::Batch(command) => {
                self.add_pairs(arguments, command == BatchCommand::MultiSetAbsent)?
            }
            Command::Range(_) | Command::Snapshot | Command::Local(_) => {
                return Err(Refusal::NotInTransaction(Quoted::new(arguments.get(0))));
            }
            Command::Key(command) => {
                let (request, source) = parse_single_key(command, arguments)?;
                self.add_request(request)?;
                source
            }
        };
        self.argument_bytes += arguments.iter_from(1).map(<[u8]>::len).sum::<usize>();
        self.reply.add_source(source);
        self.check_size()
    }

    pub(crate) fn is_read_only(&self) -> bool {
        self.batch.is_read_only()
    }

    /// Returns the largest size of the values in its reply.
    pub(crate) fn get_max_value_bytes(&self) -> usize {
        self.returned_count * MAX_VALUE_BYTES
    }

    /// Adds a command whose `reply` does not depend on the index.
    pub(crate) fn add_literal(&mut self, reply: &[u8]) -> Result<(), Refusal> {
        self.reply.add_literal(reply);
        self.check_size()
    }

    /// Returns the batch and the plan of its reply, which is an array of all replies if `is_array`.
    pub(crate) fn finish(mut self, is_array: bool) -> (Request, BatchReply) {
        self.reply.is_array = is_array;
        self.reply.max_value_bytes = self.get_max_value_bytes();
        (Request::Batch(self.batch), self.reply)
    }

    /// `MSET key value ...`, or `MSETNX` if `is_conditional`.
    fn add_pairs(
        &mut self,
        arguments: Arguments<'_>,
        is_conditional: bool,
    ) -> Result<Source, Refusal> {
        if arguments.len().is_multiple_of(2) {
            return Err(Refusal::WrongArity(if is_conditional { "msetnx" } else { "mset" }));
        }
        let mut inserted_keys = FxHashSet::default();
        for index in (1..arguments.len()).step_by(2) {
            let key = check_key(arguments.get(index))?;
            let value = check_value(arguments.get(index + 1))?;
            // The last value of a repeated key wins.
            match is_conditional && inserted_keys.insert(key) {
                true => self.batch.insert(key, value),
                false => self.batch.put(key, value),
            };
            self.count_operation()?;
        }
        Ok(Source::Pairs { pair_count: arguments.len() / 2, is_conditional })
    }

    fn add_request(&mut self, request: Request) -> Result<(), Refusal> {
        self.batch.push(match request {
            Request::Get(key) => BatchOperation::Get(key),
            Request::Write(write) => BatchOperation::Write(write),
            _ => unreachable!("{request:?} is not for one key"),
        });
        self.count_operation()
    }

    /// Checks the limits of the batch with its last operation.
    fn count_operation(&mut self) -> Result<(), Refusal> {
        let operations = self.batch.get_operations();
        let last = &operations[operations.len() - 1];
        self.key_bytes += last.get_key().len();
        self.returned_count += usize::from(match last {
            BatchOperation::Get(_) => true,
            _ => last.get_write().is_some_and(|write| write.return_previous),
        });
        if operations.len() > MAX_BATCH_OPERATIONS || self.key_bytes > MAX_BATCH_KEY_BYTES {
            let (operation_count, key_bytes) = (operations.len() as u32, self.key_bytes as u32);
            return Err(Refusal::TooLarge(Error::BatchTooLarge { operation_count, key_bytes }));
        }
        (self.returned_count <= MAX_RETURNED_VALUES)
            .then_some(())
            .ok_or(Refusal::Invalid("a transaction reads at most 1024 keys"))
    }

    fn check_size(&self) -> Result<(), Refusal> {
        (self.argument_bytes + self.reply.get_used_bytes() <= MAX_TRANSACTION_BYTES)
            .then_some(())
            .ok_or(Refusal::Invalid("a transaction has at most 4 MiB"))
    }
}

/// Where a connection is between `MULTI` and `EXEC`.
#[derive(Default)]
pub(crate) enum TransactionState {
    #[default]
    None,
    Open(Box<Transaction>),
    /// A command was refused, and so is every later one. Predis sends all of them, reads up to the first error, and
    /// takes the next reply for that of its `DISCARD`.
    Aborted {
        refused_count: usize,
    },
}
