//! Scenarios of the membership protocol, on a pool without a tree. Durations are virtual time.

mod addresses;
mod copy_words;
mod failures;
mod formatting;
mod former_primaries;
mod growth;
mod harness;
mod identity;
mod limits;
mod load;
mod moved_members;
mod moves;
mod partial_failures;
mod pool_identity;
mod power_loss;
mod random;
mod replacement;
mod restarts;
mod rolling_restart;
mod slowness;
mod upgrades;
mod zones;
