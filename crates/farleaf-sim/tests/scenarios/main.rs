//! Scripted runs of workers on the simulated network. Each also checks its history and the pool.

mod allocation;
mod congestion;
mod costs;
mod crash_points;
mod degraded;
mod delegation;
mod failover;
mod fencing;
mod limits;
mod loads;
mod moving_tail;
mod overload;
mod polling;
mod range_deletes;
mod rare_branches;
mod regressions;
mod repairs;
mod resumption;
mod retention;
mod salvage;
mod scale;
mod space;
mod stale_state;
mod stalls;
mod support;
mod takeover;
