//! The keys of a parcel workload. workloads/README.md defines each of them.

use anyhow::{Result, ensure};
use farleaf::{MAX_KEY_BYTES, MAX_VALUE_BYTES};
use serde::de::Error;
use serde::{Deserialize, Deserializer};

use super::{validate_pair, validate_range, validate_shares};

/// How the timestamps of a depot are distributed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Spacing {
    /// Each entry is at a random time within an interval of its own.
    #[default]
    Even,
    Poisson,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct SecondaryKey {
    pub(crate) value_bytes: usize,
    pub(crate) lookups_per_insert: f64,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ParcelMix {
    pub(crate) seed: u64,
    pub(crate) lookup_ratio: f64,
    pub(crate) insert_ratio: f64,
    pub(crate) update_ratio: f64,
    pub(crate) delete_ratio: f64,
    pub(crate) scan_ratio: f64,
    pub(crate) depot_count: usize,
    pub(crate) depot_skew: f64,
    pub(crate) event_rate: f64,
    pub(crate) timestamp_resolution_us: u64,
    #[serde(default)]
    pub(crate) timestamp_spacing: Spacing,
    #[serde(deserialize_with = "deserialize_pair")]
    pub(crate) parcel_id_bytes: [usize; 2],
    #[serde(deserialize_with = "deserialize_pair")]
    pub(crate) value_bytes: [usize; 2],
    pub(crate) jitter_s: f64,
    pub(crate) late_ratio: f64,
    #[serde(deserialize_with = "deserialize_pair")]
    pub(crate) late_delay_s: [f64; 2],
    pub(crate) update_interval_s: f64,
    pub(crate) retention: f64,
    #[serde(default)]
    pub(crate) trims_history: bool,
    pub(crate) read_history_s: Option<f64>,
    pub(crate) lookup_cold_ratio: f64,
    #[serde(deserialize_with = "deserialize_pair")]
    pub(crate) lookup_recent_age_s: [f64; 2],
    pub(crate) lookup_miss_ratio: f64,
    #[serde(default)]
    pub(crate) read_back_ratio: f64,
    pub(crate) scan_window_s: f64,
    pub(crate) scan_cold_ratio: f64,
    pub(crate) scan_reverse_ratio: f64,
    pub(crate) scan_limit: usize,
    #[serde(deserialize_with = "deserialize_pair")]
    pub(crate) scan_page_count: [u32; 2],
    pub(crate) burst_factor: f64,
    pub(crate) burst_period_s: f64,
    pub(crate) secondary_key: Option<SecondaryKey>,
}

/// Unlike the implementation for arrays, this refuses a third element.
fn deserialize_pair<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<[T; 2], D::Error> {
    let pair = Vec::deserialize(deserializer)?.try_into();
    pair.map_err(|list: Vec<T>| D::Error::invalid_length(list.len(), &"[min, max]"))
}

impl ParcelMix {
    pub(super) fn parse(text: &str) -> Result<Self> {
        let mix: Self = toml::from_str(text)?;
        mix.validate()?;
        Ok(mix)
    }

    fn validate(&self) -> Result<()> {
        const INFINITY: f64 = f64::INFINITY;
        validate_shares(&[
            ("lookup_ratio", self.lookup_ratio),
            ("insert_ratio", self.insert_ratio),
            ("update_ratio", self.update_ratio),
            ("delete_ratio", self.delete_ratio),
            ("scan_ratio", self.scan_ratio),
        ])?;
        for (key, value) in [
            ("insert_ratio", self.insert_ratio),
            ("event_rate", self.event_rate),
            ("retention", self.retention),
            ("the minimum of lookup_recent_age_s", self.lookup_recent_age_s[0]),
            ("scan_window_s", self.scan_window_s),
            ("burst_period_s", self.burst_period_s),
        ] {
            ensure!(value > 0.0, "{key} is {value}, and must be above 0");
        }
        for (key, value, range) in [
            ("delete_ratio", self.delete_ratio, 0.0..=self.insert_ratio),
            ("update_ratio", self.update_ratio, 0.0..=255.0 * self.insert_ratio),
            ("depot_skew", self.depot_skew, 0.0..=INFINITY),
            ("jitter_s", self.jitter_s, 0.0..=INFINITY),
            ("late_ratio", self.late_ratio, 0.0..=1.0),
            ("update_interval_s", self.update_interval_s, 0.0..=INFINITY),
            ("retention", self.retention, 0.0..=1.0),
            ("lookup_cold_ratio", self.lookup_cold_ratio, 0.0..=1.0),
            ("lookup_miss_ratio", self.lookup_miss_ratio, 0.0..=1.0),
            ("scan_cold_ratio", self.scan_cold_ratio, 0.0..=1.0),
            ("scan_reverse_ratio", self.scan_reverse_ratio, 0.0..=1.0),
            ("read_history_s", self.read_history_s.unwrap_or(0.0), 0.0..=1e9),
            ("burst_factor", self.burst_factor, 1.0..=INFINITY),
        ] {
            validate_range(key, value, range)?;
        }
        for (key, value) in [
            ("event_rate", self.event_rate),
            ("burst_factor", self.burst_factor),
            ("burst_period_s", self.burst_period_s),
        ] {
            ensure!(value.is_finite(), "{key} is {value}, and must be finite");
        }
        let max_read_back_ratio = (self.lookup_ratio / self.get_write_ratio()).min(1.0);
        validate_range("read_back_ratio", self.read_back_ratio, 0.0..=max_read_back_ratio)?;
        if let Some(SecondaryKey { value_bytes, lookups_per_insert }) = self.secondary_key {
            validate_range("secondary_key.value_bytes", value_bytes, 16..=MAX_VALUE_BYTES)?;
            validate_range("secondary_key.lookups_per_insert", lookups_per_insert, 0.0..=1000.0)?;
            validate_range("with secondary_key, depot_count", self.depot_count, 1..=65_535)?;
            validate_range("with secondary_key, delete_ratio", self.delete_ratio, 0.0..=0.0)?;
        }
        let resolution = self.timestamp_resolution_us;
        validate_range("timestamp_resolution_us", resolution, 1..=i64::MAX as u64)?;
        validate_range("depot_count", self.depot_count, 1..=65_536)?;
        validate_range("scan_limit", self.scan_limit, 1..=10_000)?;
        validate_pair("parcel_id_bytes", self.parcel_id_bytes, 8..=MAX_KEY_BYTES - 10)?;
        validate_pair("value_bytes", self.value_bytes, 8..=MAX_VALUE_BYTES)?;
        validate_pair("late_delay_s", self.late_delay_s, -INFINITY..=INFINITY)?;
        validate_pair("lookup_recent_age_s", self.lookup_recent_age_s, 0.0..=INFINITY)?;
        validate_pair("scan_page_count", self.scan_page_count, 1..=u32::MAX)
    }

    pub(crate) fn get_write_ratio(&self) -> f64 {
        self.insert_ratio + self.update_ratio + self.delete_ratio
    }

    /// Returns the operations per event second, with those of a secondary key.
    pub(super) fn get_operation_density(&self) -> f64 {
        let secondary_count = self.secondary_key.map_or(0.0, |key| 1.0 + key.lookups_per_insert);
        self.event_rate / self.insert_ratio + self.event_rate * secondary_count
    }

    /// Returns `w(d)` for each depot.
    pub(crate) fn list_weights(&self) -> impl Iterator<Item = f64> {
        let weights = (1..=self.depot_count).map(|rank| (rank as f64).powf(-self.depot_skew));
        let total_weight: f64 = weights.clone().sum();
        weights.map(move |weight| weight / total_weight)
    }

    /// Returns the first two bytes of the keys of `depot`.
    #[inline]
    pub(crate) fn get_key_prefix(&self, depot: u16) -> u16 {
        depot.wrapping_mul(40503).wrapping_add(self.seed as u16)
    }

    /// Returns the length of the history over which reads draw their ages.
    pub(crate) fn get_read_history(&self, history_length: f64) -> f64 {
        self.read_history_s.map_or(history_length, |length| length.max(history_length))
    }

    /// Returns the workload with its durations clamped to a history of `history_length` seconds.
    pub(crate) fn clamp_durations(&self, history_length: f64) -> Self {
        let clamp = |duration: f64| duration.clamp(-history_length, history_length);
        let read_history = self.get_read_history(history_length);
        Self {
            jitter_s: clamp(self.jitter_s),
            late_delay_s: self.late_delay_s.map(clamp),
            update_interval_s: clamp(self.update_interval_s),
            lookup_recent_age_s: self.lookup_recent_age_s.map(|age| age.min(read_history)),
            scan_window_s: self.scan_window_s.min(read_history),
            ..self.clone()
        }
    }
}
