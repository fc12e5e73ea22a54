//! The faults that `--fault` schedules.

use std::fmt;
use std::time::Duration;

use clap::ValueEnum;
use serde::Serialize;

use crate::units::parse_duration;

const DEFAULT_PAUSE: Duration = Duration::from_secs(3);
const MAX_STALL: Duration = Duration::from_millis(110);
const MAX_HOLD: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum FaultKind {
    ComputeKill,
    ComputePause,
    ComputeThrottle,
    MemoryKill,
    MemoryRestart,
    MemoryPause,
    MemoryDelay,
    MemoryStalls,
}

impl FaultKind {
    pub(crate) fn is_compute_fault(self) -> bool {
        matches!(self, Self::ComputeKill | Self::ComputePause | Self::ComputeThrottle)
    }

    /// Returns how many of `server_count` memory servers the fault hits.
    pub(crate) fn count_memory_targets(self, server_count: usize) -> usize {
        match self {
            Self::MemoryStalls => server_count.div_ceil(3).max(1),
            _ => usize::from(!self.is_compute_fault()),
        }
    }

    /// Returns for how long a slow process is stopped next, and for how long it then runs.
    pub(crate) fn choose_duty_cycle(self) -> Option<[Duration; 2]> {
        match self {
            Self::ComputeThrottle => Some([80, 20].map(Duration::from_millis)),
            Self::MemoryDelay => Some([100, 5].map(Duration::from_millis)),
            Self::MemoryStalls => Some([(); 2].map(|()| MAX_STALL.mul_f64(fastrand::f64()))),
            _ => None,
        }
    }
}

impl fmt::Display for FaultKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.to_possible_value().expect("no kind is skipped").get_name())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Fault {
    pub(crate) kind: FaultKind,
    /// From the end of the warm-up.
    pub(crate) start: Duration,
    /// The time until a paused or slow process continues, or a killed one restarts.
    pub(crate) hold: Duration,
}

/// Parses `KIND@START` or `KIND@START+HOLD`.
pub(crate) fn parse_fault(text: &str) -> Result<Fault, String> {
    let (kind, times) =
        text.split_once('@').ok_or("expected KIND@START, such as memory-kill@10s")?;
    let kind = FaultKind::from_str(kind.trim(), true).map_err(|_| {
        let kinds: Vec<_> = FaultKind::value_variants().iter().map(ToString::to_string).collect();
        format!("KIND must be one of {}", kinds.join(", "))
    })?;
    let (start, hold) = match (times.split_once('+'), kind) {
        (Some(_), FaultKind::ComputeKill | FaultKind::MemoryKill) => {
            return Err(format!("{kind} is permanent and takes no +HOLD"));
        }
        (Some((start, hold)), _) => (start, parse_duration(hold)?),
        (None, FaultKind::ComputePause | FaultKind::MemoryPause) => (times, DEFAULT_PAUSE),
        (None, _) if kind.choose_duty_cycle().is_some() => (times, MAX_HOLD),
        (None, _) => (times, Duration::ZERO),
    };
    if hold > MAX_HOLD {
        return Err(format!("HOLD is {hold:?}, and must be at most {MAX_HOLD:?}"));
    }
    Ok(Fault { kind, start: parse_duration(start)?, hold })
}

/// Returns the compute faults in order. Each hits the compute server with its index in this list.
pub(crate) fn list_compute_faults(faults: &[Fault]) -> impl Iterator<Item = &Fault> {
    faults.iter().filter(|fault| fault.kind.is_compute_fault())
}

/// Returns the indexes of the compute servers that `faults` kill.
pub(crate) fn list_killed_processes(faults: &[Fault]) -> Vec<u64> {
    let targets = (0..).zip(list_compute_faults(faults));
    targets.filter(|(_, fault)| fault.kind == FaultKind::ComputeKill).map(|it| it.0).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn faults_have_a_kind_a_start_and_an_optional_hold() {
        let [start, hold] = [10_000, 500].map(Duration::from_millis);
        let expected = Fault { kind: FaultKind::MemoryPause, start, hold };
        assert_eq!(parse_fault(" Memory-Pause @ 10s + 500ms"), Ok(expected));
        assert_eq!(parse_fault("memory-pause@10s"), Ok(Fault { hold: DEFAULT_PAUSE, ..expected }));
        for text in ["memory-kill", "disk-full@1s", "memory-kill@1s+1s", "memory-pause@1s+2days"] {
            assert!(parse_fault(text).is_err(), "{text}");
        }
    }
}
