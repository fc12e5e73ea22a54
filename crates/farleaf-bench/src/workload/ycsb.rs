//! The keys of a YCSB workload. workloads/README.md defines each of them.

use anyhow::{Result, ensure};
use serde::Deserialize;

use super::{validate_range, validate_shares};

/// How requests choose a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Distribution {
    Uniform,
    Zipfian,
    Latest,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct YcsbMix {
    pub(crate) seed: u64,
    pub(crate) lookup_ratio: f64,
    pub(crate) insert_ratio: f64,
    pub(crate) update_ratio: f64,
    pub(crate) scan_ratio: f64,
    pub(crate) read_modify_write_ratio: f64,
    #[serde(default)]
    pub(crate) batch_ratio: f64,
    #[serde(default)]
    pub(crate) increment_ratio: f64,
    #[serde(default)]
    pub(crate) once_ratio: f64,
    #[serde(default)]
    pub(crate) counter_count: u16,
    #[serde(default)]
    pub(crate) count_ratio: f64,
    #[serde(default)]
    pub(crate) estimate_ratio: f64,
    #[serde(default)]
    pub(crate) count_length: u64,
    #[serde(default)]
    pub(crate) snapshot_ratio: f64,
    pub(crate) distribution: Distribution,
    pub(crate) value_bytes: usize,
    pub(crate) scan_limit: u32,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct YcsbFile {
    ycsb: YcsbMix,
}

impl YcsbMix {
    /// Operations per event second. Keys hold no time, so any constant would do.
    pub(crate) const OPERATION_DENSITY: f64 = 1e6;
    /// The event time of the first run. The loaded records are written at time 0.
    pub(crate) const HISTORY_LENGTH: f64 = 1.0;

    pub(super) fn parse(text: &str) -> Result<Self> {
        let mix = toml::from_str::<YcsbFile>(text)?.ycsb;
        validate_shares(&[
            ("lookup_ratio", mix.lookup_ratio),
            ("insert_ratio", mix.insert_ratio),
            ("update_ratio", mix.update_ratio),
            ("scan_ratio", mix.scan_ratio),
            ("read_modify_write_ratio", mix.read_modify_write_ratio),
            ("batch_ratio", mix.batch_ratio),
            ("increment_ratio", mix.increment_ratio),
            ("once_ratio", mix.once_ratio),
            ("count_ratio", mix.count_ratio),
            ("estimate_ratio", mix.estimate_ratio),
            ("snapshot_ratio", mix.snapshot_ratio),
        ])?;
        ensure!(
            mix.increment_ratio + mix.once_ratio == 0.0 || mix.counter_count > 0,
            "with increment_ratio or once_ratio, counter_count must be at least 1"
        );
        ensure!(
            mix.count_ratio + mix.estimate_ratio == 0.0
                || (mix.count_length > 0 && mix.insert_ratio == 0.0),
            "with count_ratio or estimate_ratio, count_length must be at least 1 and insert_ratio must be 0"
        );
        ensure!(
            mix.distribution != Distribution::Latest
                || mix.update_ratio + mix.read_modify_write_ratio + mix.batch_ratio == 0.0,
            "with distribution \"latest\", update_ratio, read_modify_write_ratio and batch_ratio must be 0"
        );
        validate_range("value_bytes", mix.value_bytes, 16..=farleaf::MAX_VALUE_BYTES)?;
        validate_range("scan_limit", mix.scan_limit, 1..=10_000)?;
        Ok(mix)
    }
}
