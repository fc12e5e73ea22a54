//! The proof that a scripted test reaches a coverage mark.

use crate::network::Network;

/// A coverage mark that a test must reach. The coverage test does not search the random seeds for a
/// mark whose name is passed to [`RequiredEvent::new`] as a string literal.
///
/// # Panics
///
/// When it is dropped, unless the event has occurred on one of the observed networks.
pub struct RequiredEvent {
    name: &'static str,
    count: u64,
}

impl RequiredEvent {
    /// Requires the event that `Fabric::count_event` counts under `name`.
    pub fn new(name: &'static str) -> Self {
        Self { name, count: 0 }
    }

    /// Adds the occurrences so far on `network`.
    pub fn observe_network(&mut self, network: &Network) {
        self.count += network.get_event_count(self.name);
    }
}

impl Drop for RequiredEvent {
    fn drop(&mut self) {
        assert!(self.count > 0 || std::thread::panicking(), "event {} did not occur", self.name);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic = "event pool_full did not occur"]
    fn an_event_that_does_not_occur_fails_the_test() {
        RequiredEvent::new("pool_full").observe_network(&Network::new(1, Default::default()));
    }
}
