//! Checks the accounts of the ledger. Each only rises or only falls, in steps of 1.

use std::collections::BTreeSet;

use super::{Promise, Report};
use crate::encoding::LEDGER_ACCOUNTS;
use crate::history::{History, Operation, Outcome, Request};

/// The times of the changes of one account.
#[derive(Clone, Default)]
struct Changes {
    /// The ends of the acknowledged ones.
    certain_ends: Vec<u64>,
    /// The starts of those that may have taken effect.
    possible_starts: Vec<u64>,
}

impl Changes {
    /// Returns whether the account can have had `change_count` changes at some instant of `operation`.
    fn permits_count(&self, change_count: i64, operation: &Operation) -> bool {
        let min = self.certain_ends.partition_point(|&end| end < operation.start_ns);
        let max = self.possible_starts.partition_point(|&start| start <= operation.end_ns);
        (min as i64..=max as i64).contains(&change_count)
    }
}

pub fn check_ledger(history: &History, report: &mut Report) {
    let (changes, mut sums) = (collect_changes(history), BTreeSet::new());
    let (counter, accounts) = changes.split_last().expect("the ledger has a counter");
    for operation in &history.operations {
        let Outcome::Numbers(numbers) = &operation.outcome else { continue };
        let is_permitted = match (&operation.request, &numbers[..]) {
            (Request::Count, &[sum]) => sums.insert(sum) && counter.permits_count(sum, operation),
            (&Request::Transfer { source, target }, &[debit, credit]) => {
                accounts[source].permits_count(-debit, operation)
                    && accounts[target].permits_count(credit, operation)
            }
            (Request::ReadLedger | Request::ReadSnapshot, [balances @ .., count])
                if balances.len() == accounts.len() =>
            {
                if balances.iter().sum::<i64>() != 0 {
                    report.add_violation(Promise::Atomicity, operation.to_string());
                }
                let mut accounts = accounts.iter().zip(balances);
                accounts.all(|(changes, balance)| changes.permits_count(balance.abs(), operation))
                    && counter.permits_count(*count, operation)
            }
            _ => false,
        };
        if !is_permitted {
            report.add_violation(Promise::ExactCount, operation.to_string());
        }
    }
}

/// Returns the changes of each account, and then those of the counter.
fn collect_changes(history: &History) -> Vec<Changes> {
    let mut changes = vec![Changes::default(); LEDGER_ACCOUNTS + 1];
    for operation in history.operations.iter().filter(|it| it.outcome != Outcome::NotApplied) {
        let indexes = match operation.request {
            Request::Transfer { source, target } => &[source, target][..],
            Request::Count => &[LEDGER_ACCOUNTS],
            _ => continue,
        };
        for &index in indexes {
            changes[index].possible_starts.push(operation.start_ns);
            changes[index]
                .certain_ends
                .extend(operation.is_acknowledged().then_some(operation.end_ns));
        }
    }
    for Changes { certain_ends, possible_starts } in &mut changes {
        certain_ends.sort_unstable();
        possible_starts.sort_unstable();
    }
    changes
}
