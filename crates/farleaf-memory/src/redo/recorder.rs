//! Executes verbs on a server that has a log, and tracks what the replies of a connection depend on.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::MutexGuard;
use std::sync::atomic::Ordering::Relaxed;

use farleaf_fabric::wire::{LogTrailer, MAX_UNSYNCED_RANGES, Verb, encode_rate_notice};
use farleaf_fabric::{Address, Region, SeededBug, StartId};

use super::{Record, RedoLog, Tail};
use crate::memory::Memory;
use crate::words::list_changed_runs;

/// What the replies of one connection depend on.
#[derive(Default)]
pub(crate) struct Dependencies {
    /// The highest position that the connection has written or observed.
    position: u64,
    /// The results of the current frame that are not durable, as ranges of the output buffer.
    unsynced_results: Vec<Range<usize>>,
    /// The positions of the replies that the client does not know to be durable, in ascending order.
    awaited_positions: VecDeque<u64>,
    /// The write rate in the last notice.
    announced_rate: u32,
}

impl Dependencies {
    /// A control call can observe the effect of any other, and of every verb of a lease that has ended.
    pub(crate) fn add_whole_log(&mut self, log: &RedoLog) {
        if !log.has_bug(SeededBug("control-call-without-sync")) {
            let tail = log.lock_tail();
            self.position = tail.position;
            log.flush_tail(tail);
        }
    }

    /// It follows the load of the `result` of a verb from `address`.
    #[inline]
    pub(crate) fn add_result(&mut self, log: &RedoLog, address: Address, result: Range<usize>) {
        if log.has_bug(SeededBug("read-without-stamp")) {
            return;
        }
        let stamp = log.stamps.get_max_stamp(address, result.len());
        self.position = self.position.max(stamp);
        if stamp > log.get_durable_position() {
            let is_at_limit = self.unsynced_results.len() == MAX_UNSYNCED_RANGES;
            match self.unsynced_results.last_mut() {
                Some(last) if is_at_limit || last.end == result.start => last.end = result.end,
                _ => self.unsynced_results.push(result),
            }
        }
    }

    /// Ends the reply whose body starts at `body_start` of `output`.
    pub(crate) fn append_trailer(
        &mut self,
        log: &RedoLog,
        start: StartId,
        body_start: usize,
        output: &mut Vec<u8>,
    ) {
        // No client can join a server with a stalled disk. So it falls silent also to those that only read.
        self.position = self.position.max(log.get_overdue_position().unwrap_or(0));
        let durable_position = log.get_durable_position();
        self.remove_awaited_positions(durable_position);
        if self.position > self.awaited_positions.back().copied().unwrap_or(durable_position) {
            self.awaited_positions.push_back(self.position);
        }
        let ranges = self.unsynced_results.drain(..);
        let ranges = ranges.map(|range| range.start - body_start..range.end - body_start);
        let required_position =
            if log.has_bug(SeededBug("reply-before-sync")) { 0 } else { self.position };
        LogTrailer { required_position, durable_position, start }.encode(ranges, output);
    }

    pub(crate) fn is_awaiting_sync(&self) -> bool {
        !self.awaited_positions.is_empty()
    }

    pub(crate) fn get_announced_rate(&self) -> u32 {
        self.announced_rate
    }

    /// Appends a notice if a reply has become durable, if the write rate has doubled, or if `is_forced`. A client
    /// that waits for its rate sends no frame, so no reply would tell it of a higher one.
    pub(crate) fn append_notice(&mut self, log: &RedoLog, is_forced: bool, output: &mut Vec<u8>) {
        let (durable_position, rate) = (log.get_durable_position(), log.get_write_rate());
        let has_doubled = self.announced_rate > 0 && (rate == 0 || rate / 2 >= self.announced_rate);
        if self.remove_awaited_positions(durable_position) || has_doubled || is_forced {
            self.announced_rate = rate;
            output.extend_from_slice(&encode_rate_notice(durable_position, rate));
        }
    }

    /// Returns whether it has removed any.
    fn remove_awaited_positions(&mut self, durable_position: u64) -> bool {
        let count = self.awaited_positions.partition_point(|&it| it <= durable_position);
        self.awaited_positions.drain(..count);
        count > 0
    }
}

/// Executes consecutive verbs of one connection. Dropping it offers their records to the driver.
pub(crate) struct Recorder<'a> {
    memory: &'a Memory,
    log: &'a RedoLog,
    dependencies: &'a mut Dependencies,
    /// It is held from a logged verb until the next other one.
    tail: Option<MutexGuard<'a, Tail>>,
    has_appended: bool,
}

impl<'a> Recorder<'a> {
    pub(crate) fn new(
        memory: &'a Memory,
        log: &'a RedoLog,
        dependencies: &'a mut Dependencies,
    ) -> Self {
        Self { memory, log, dependencies, tail: None, has_appended: false }
    }

    /// As [`Memory::execute_verb`].
    #[inline]
    pub(crate) fn execute_verb(&mut self, verb: Verb<'_>, output: &mut Vec<u8>) {
        let ((address, length), result_start) = (verb.get_extent(), output.len());
        if verb.is_read() {
            self.tail = None;
        } else if self.memory.is_saved(address, length)
            && !(self.log.has_bug(SeededBug("unlogged-lock-list"))
                && address.region == Region::Scratch)
        {
            self.log_change(verb);
            if self.log.has_bug(SeededBug("store-outside-log-lock")) {
                self.tail = None;
                std::thread::yield_now();
            }
        } else if !self.log.has_bug(SeededBug("mailbox-without-stamp")) {
            // An answer in a mailbox acknowledges the commit that precedes it on this connection.
            self.log.stamps.raise_stamps(address, length, self.dependencies.position);
        }
        self.memory.execute_verb(verb, output);
        // The client of a snapshot has waited for all changes that precede it.
        if output.len() > result_start && !matches!(verb, Verb::ReadSnapshot { .. }) {
            self.dependencies.add_result(self.log, address, result_start..output.len());
        }
    }

    /// Locks the tail, and appends the words that `verb` changes.
    #[inline]
    fn log_change(&mut self, verb: Verb<'_>) {
        let (address, length) = verb.get_extent();
        let tail = self.tail.get_or_insert_with(|| self.log.lock_tail());
        let words = self.memory.get_validated_words(address, length);
        let load_word = || words[0].load(Relaxed);
        let data: Option<&[u8]> = match verb {
            Verb::Write { data, .. } => Some(data),
            Verb::CompareAndSwap { expected, new, .. }
                if load_word() == expected || self.log.has_bug(SeededBug("log-failed-swap")) =>
            {
                Some(&new.to_le_bytes())
            }
            Verb::FetchAndAdd { addend, .. } => {
                Some(&load_word().wrapping_add(addend).to_le_bytes())
            }
            _ => None,
        };
        let earlier_position = tail.position;
        if let Some(data) = data {
            for run in list_changed_runs(words, data) {
                let (address, data) = (address.add_offset(run.start as u64), &data[run]);
                tail.append_record(Record::Store { address, data });
            }
        }
        let position = &mut self.dependencies.position;
        if tail.position > earlier_position {
            *position = tail.position;
            self.log.stamps.raise_stamps(address, length, *position);
            self.has_appended = true;
        } else {
            // The client relies on the words, which earlier verbs have stored.
            *position = self.log.stamps.get_max_stamp(address, length).max(*position);
        }
    }
}

impl Drop for Recorder<'_> {
    fn drop(&mut self) {
        if self.has_appended {
            self.log.flush_tail(self.tail.take().unwrap_or_else(|| self.log.lock_tail()));
        }
    }
}
