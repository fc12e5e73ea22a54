//! What the workers of one client know of their pool, so that all of them use the same one.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Arc, Mutex, MutexGuard};

use farleaf_fabric::{Epoch, Incarnation};

use super::configuration::Configuration;

/// The first pool that any of its users has found. Clones share their state, across threads.
///
/// A [`Joiner`](super::Joiner) that has it joins no other pool, no earlier epoch and no old image
/// of a start that one of the others has used.
#[derive(Clone, Default)]
pub struct PoolIdentity(Arc<Mutex<State>>);

#[derive(Default)]
pub(super) struct State {
    configuration: Option<Configuration>,
    /// For each incarnation, the record word of the latest start that a worker has used.
    pub(super) used_starts: BTreeMap<Incarnation, u64>,
}

impl PoolIdentity {
    /// Returns the latest configuration, if its epoch is later than `epoch`.
    pub(super) fn find_later_configuration(&self, epoch: Epoch) -> Option<Configuration> {
        self.lock_state().configuration.as_ref().filter(|it| it.epoch > epoch).cloned()
    }

    /// Remembers `configuration`, unless a later one is known. Returns whether it is of this pool.
    pub(super) fn record_configuration(&self, configuration: &Configuration) -> bool {
        match &mut self.lock_state().configuration {
            Some(known) if known.pool_id != configuration.pool_id => return false,
            Some(known) if known.epoch >= configuration.epoch => {}
            known => *known = Some(configuration.clone()),
        }
        true
    }

    pub(super) fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no thread panics while it updates a pool identity")
    }
}

impl fmt::Debug for PoolIdentity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let pool_id = self.lock_state().configuration.as_ref().map(|it| it.pool_id);
        formatter.debug_tuple("PoolIdentity").field(&pool_id).finish()
    }
}
