//! Atomic batches, as their callers see them.

use super::error::{Error, MAX_BATCH_KEY_BYTES, MAX_BATCH_OPERATIONS, check_key};
use super::write::{Condition, Write};
use crate::key::{Bytes, copy_bytes};

/// One operation of a [`WriteBatch`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum BatchOperation {
    /// Reads a key. Its result is [`Response::Value`](crate::Response::Value).
    Get(Bytes),
    /// Changes a key. Its result is [`Response::Written`](crate::Response::Written), or [`Response::Counter`](crate::Response::Counter) for an increment.
    Write(Write),
    /// Tests the condition of a write, and changes nothing. Its result is that of the write.
    Check(Write),
    /// The idempotency key of its group, as [`WriteBatch::apply_once`] describes. Its result is
    /// [`Response::Written`](crate::Response::Written), where `existed` tells whether the group has run before.
    Once(Bytes),
}

impl BatchOperation {
    /// Returns its key.
    pub fn get_key(&self) -> &Bytes {
        match self {
            Self::Get(key)
            | Self::Once(key)
            | Self::Write(Write { key, .. })
            | Self::Check(Write { key, .. }) => key,
        }
    }

    /// Returns its write, if it is a [`BatchOperation::Write`] or a [`BatchOperation::Check`].
    pub fn get_write(&self) -> Option<&Write> {
        if let Self::Write(write) | Self::Check(write) = self { Some(write) } else { None }
    }
}

/// Returns the index of the first [`BatchOperation::Once`].
pub(crate) fn find_idempotency_key(operations: &[BatchOperation]) -> Option<usize> {
    operations.iter().position(|operation| matches!(operation, BatchOperation::Once(_)))
}

/// Operations on any keys that take effect at one moment, in their order. If the condition of one fails, none
/// has an effect.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct WriteBatch {
    operations: Vec<BatchOperation>,
    /// The index of the first operation of each group but the first.
    group_starts: Vec<usize>,
    max_read_bytes: Option<u32>,
}

impl WriteBatch {
    /// Creates an empty batch.
    pub fn new() -> Self {
        Self::default()
    }

    /// Adds any operation.
    pub fn push(&mut self, operation: BatchOperation) -> &mut Self {
        self.operations.push(operation);
        self
    }

    /// Reads `key`, after the earlier operations of the batch.
    pub fn get(&mut self, key: impl AsRef<[u8]>) -> &mut Self {
        self.push(BatchOperation::Get(copy_bytes(key.as_ref())))
    }

    /// Stores `value` under `key`.
    pub fn put(&mut self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> &mut Self {
        self.push_write(key.as_ref(), Some(value.as_ref()), Condition::Always)
    }

    /// As [`WriteBatch::put`], on the condition that `key` is absent.
    pub fn insert(&mut self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> &mut Self {
        self.push_write(key.as_ref(), Some(value.as_ref()), Condition::Absent)
    }

    /// As [`WriteBatch::put`], on the condition that `key` is present.
    pub fn update(&mut self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> &mut Self {
        self.push_write(key.as_ref(), Some(value.as_ref()), Condition::Present)
    }

    /// Deletes `key`, which may be absent.
    pub fn delete(&mut self, key: impl AsRef<[u8]>) -> &mut Self {
        self.push_write(key.as_ref(), None, Condition::Always)
    }

    /// Replaces the value of `key` with `new`, on the condition that it is `expected`. `None` is an absent key.
    pub fn compare_and_swap(
        &mut self,
        key: impl AsRef<[u8]>,
        expected: Option<&[u8]>,
        new: Option<&[u8]>,
    ) -> &mut Self {
        self.push(BatchOperation::Write(Write::for_swap(key.as_ref(), expected, new)))
    }

    /// Adds the condition that the value of `key` is `expected`. `None` is an absent key.
    pub fn check(&mut self, key: impl AsRef<[u8]>, expected: Option<&[u8]>) -> &mut Self {
        self.push(BatchOperation::Check(Write::for_swap(key.as_ref(), expected, None)))
    }

    /// Adds `amount` to a counter, on the condition that [`Write::for_increment`] describes.
    pub fn increment(&mut self, key: impl AsRef<[u8]>, amount: i64) -> &mut Self {
        self.push(BatchOperation::Write(Write::for_increment(copy_bytes(key.as_ref()), amount)))
    }

    /// Makes the batch, or its current group, safe to repeat. Its first run stores its results under `key`. A later
    /// run changes nothing and returns those results, also if a condition had failed.
    ///
    /// Each operation fails with [`Error::IdempotencyKeyReused`] if `key` has any other value, and with
    /// [`Error::InvalidRequest`] if the results exceed 64 KiB. Delete `key` once no repetition can follow.
    pub fn apply_once(&mut self, key: impl AsRef<[u8]>) -> &mut Self {
        self.push(BatchOperation::Once(copy_bytes(key.as_ref())))
    }

    /// Starts a new *group* of operations. A failed condition cancels only the operations of its group, as it
    /// does only its command in a Redis transaction. All groups still take effect at one moment.
    pub fn start_group(&mut self) -> &mut Self {
        self.group_starts.push(self.operations.len());
        self
    }

    /// Returns the operations, in their order.
    pub fn get_operations(&self) -> &[BatchOperation] {
        &self.operations
    }

    /// Returns whether all operations are reads and checks. Such a batch stores nothing, and works in a full pool.
    pub fn is_read_only(&self) -> bool {
        let is_read = |it: &_| matches!(it, BatchOperation::Get(_) | BatchOperation::Check(_));
        self.operations.iter().all(is_read)
    }

    /// Makes a batch that only reads fail with [`Cause::Overloaded`](crate::Cause::Overloaded) as soon as its values
    /// exceed `max_bytes`. It is for the memory budget of the RESP server.
    #[doc(hidden)]
    pub fn limit_read_bytes(&mut self, max_bytes: usize) {
        self.max_read_bytes = max_bytes.try_into().ok();
    }

    pub(crate) fn get_max_read_bytes(&self) -> usize {
        self.max_read_bytes.map_or(usize::MAX, |it| it as usize)
    }

    /// Iterates over the operations of each group.
    pub fn iterate_groups(&self) -> impl Iterator<Item = &[BatchOperation]> {
        let ends = self.group_starts.iter().copied().chain([self.operations.len()]);
        ends.scan(0, |start, end| Some(&self.operations[std::mem::replace(start, end)..end]))
    }

    fn push_write(&mut self, key: &[u8], value: Option<&[u8]>, condition: Condition) -> &mut Self {
        let (key, value) = (copy_bytes(key), value.map(copy_bytes));
        self.push(BatchOperation::Write(Write { key, value, condition, return_previous: false }))
    }

    /// Fails if the batch or one of its operations exceeds a limit.
    pub fn validate(&self) -> Result<(), Error> {
        for operation in &self.operations {
            check_key(operation.get_key())?;
            operation.get_write().map_or(Ok(()), Write::validate)?;
        }
        for group in self.iterate_groups() {
            let Some(index) = find_idempotency_key(group) else { continue };
            let uses_key = |it: &&BatchOperation| it.get_key() == group[index].get_key();
            if find_idempotency_key(&group[index + 1..]).is_some() {
                return Err(Error::InvalidRequest("a group has two idempotency keys"));
            } else if group.iter().filter(uses_key).count() > 1 {
                return Err(Error::InvalidRequest("an operation uses its own idempotency key"));
            }
        }
        let key_bytes: usize = self.operations.iter().map(|it| it.get_key().len()).sum();
        match self.operations.len() <= MAX_BATCH_OPERATIONS && key_bytes <= MAX_BATCH_KEY_BYTES {
            true => Ok(()),
            false => Err(Error::BatchTooLarge {
                operation_count: self.operations.len() as u32,
                key_bytes: key_bytes as u32,
            }),
        }
    }
}
