//! Workload files, and the workloads that are built into the binary.

mod limits;
mod parcel;
mod ycsb;

use std::io::Read;
use std::ops::RangeInclusive;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

use crate::ycsb::KEY_BYTES;

pub(crate) use limits::{MAX_EVENT_SECONDS, TimeLimit};
pub(crate) use parcel::{ParcelMix, SecondaryKey, Spacing};
pub(crate) use ycsb::{Distribution, YcsbMix};

const MAX_FILE_BYTES: u64 = 1 << 20;

macro_rules! list_built_in {
    ($($name:literal),*) => {
        [$(($name, include_str!(concat!("../workloads/", $name, ".toml")))),*]
    };
}

/// The name and the text of each built-in workload.
pub(crate) const BUILT_IN: &[(&str, &str)] = &list_built_in![
    "parcel-mix",
    "single-tail",
    "clustered-timestamps",
    "poisson-timestamps",
    "churn",
    "late-arrivals",
    "large-values",
    "long-keys",
    "long-scans",
    "many-depots",
    "small-depots",
    "bursting-corrections",
    "uniform-updates",
    "rolling-deletes",
    "late-uploads",
    "long-records",
    "rolling-expiry",
    "rolling-trim",
    "large-exports",
    "bursting-hub",
    "secondary-key",
    "range-counts",
    "read-your-writes",
    "large-tail",
    "hot-counter",
    "idempotent-increments",
    "paired-updates",
    "snapshot-scans",
    "ycsb-a",
    "ycsb-b",
    "ycsb-c",
    "ycsb-d",
    "ycsb-e",
    "ycsb-f"
];

/// The operations of a workload.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Mix {
    Parcel(Box<ParcelMix>),
    Ycsb(YcsbMix),
}

/// A validated workload. It is serialized as its name and its text.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "(String, String)", into = "(String, String)")]
pub(crate) struct Workload {
    pub(crate) name: String,
    text: String,
    pub(crate) mix: Mix,
}

impl Workload {
    /// Reads the file at `path`, or the built-in workload of that name if there is no such file.
    pub(crate) fn load(path: &Path) -> Result<Self> {
        let built_in = BUILT_IN.iter().find(|(name, _)| path == Path::new(name));
        if let Some((name, text)) = built_in.filter(|_| !path.is_file()) {
            return Self::parse(name, text);
        }
        let context = || format!("workload {}", path.display());
        let file = std::fs::File::open(path).with_context(|| {
            let names: Vec<_> = BUILT_IN.iter().map(|(name, _)| *name).collect();
            format!("{} is neither a readable file nor one of {}", context(), names.join(", "))
        })?;
        let mut bytes = Vec::new();
        file.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes).with_context(context)?;
        ensure!(bytes.len() as u64 <= MAX_FILE_BYTES, "{} is larger than 1 MiB", context());
        let name = path.file_stem().unwrap_or_default().to_string_lossy();
        Self::parse(&name, &encoding_rs::UTF_8.decode(&bytes).0).with_context(context)
    }

    pub(crate) fn parse(name: &str, text: &str) -> Result<Self> {
        let mix = if text.parse::<toml::Table>()?.contains_key("ycsb") {
            Mix::Ycsb(YcsbMix::parse(text)?)
        } else {
            let mix = ParcelMix::parse(text)?;
            limits::validate_scale(&mix)?;
            Mix::Parcel(Box::new(mix))
        };
        Ok(Self { name: name.to_owned(), text: text.to_owned(), mix })
    }

    /// Returns the mean number of operations per event second, over all generators.
    pub(crate) fn get_operation_density(&self) -> f64 {
        match &self.mix {
            Mix::Parcel(mix) => mix.get_operation_density(),
            Mix::Ycsb(_) => YcsbMix::OPERATION_DENSITY,
        }
    }

    /// Returns the length in event seconds of a history of `entry_count` entries.
    pub(crate) fn get_history_length(&self, entry_count: u64) -> f64 {
        match &self.mix {
            Mix::Parcel(mix) => entry_count as f64 / mix.event_rate,
            Mix::Ycsb(_) => YcsbMix::HISTORY_LENGTH,
        }
    }

    /// Returns the mean number of entries by which one operation grows the index. An entry and its
    /// secondary entry count as one.
    pub(crate) fn get_growth_ratio(&self) -> f64 {
        match &self.mix {
            Mix::Parcel(mix) => {
                mix.event_rate * (1.0 - mix.delete_ratio / mix.insert_ratio)
                    / mix.get_operation_density()
            }
            Mix::Ycsb(mix) => mix.insert_ratio,
        }
    }

    /// Returns the mean size of a key and its value, with those of its secondary entry.
    pub(crate) fn get_entry_bytes(&self) -> f64 {
        let get_mean = |[min, max]: [usize; 2]| (min + max) as f64 / 2.0;
        match &self.mix {
            Mix::Parcel(mix) => {
                let secondary_bytes =
                    mix.secondary_key.map_or(0, |key| KEY_BYTES + key.value_bytes);
                (10 + secondary_bytes) as f64
                    + get_mean(mix.parcel_id_bytes)
                    + get_mean(mix.value_bytes)
            }
            Mix::Ycsb(mix) => (KEY_BYTES + mix.value_bytes) as f64,
        }
    }

    /// Returns whether some keys have no timestamp, so that no range holds just the old entries.
    pub(crate) fn has_hashed_keys(&self) -> bool {
        !matches!(&self.mix, Mix::Parcel(mix) if mix.secondary_key.is_none())
    }

    /// Returns `burst_factor` and `burst_period_s`.
    pub(crate) fn get_burst(&self) -> (f64, f64) {
        match &self.mix {
            Mix::Parcel(mix) => (mix.burst_factor, mix.burst_period_s),
            Mix::Ycsb(_) => (1.0, 1.0),
        }
    }
}

impl TryFrom<(String, String)> for Workload {
    type Error = anyhow::Error;

    fn try_from((name, text): (String, String)) -> Result<Self> {
        Self::parse(&name, &text)
    }
}

impl From<Workload> for (String, String) {
    fn from(workload: Workload) -> Self {
        (workload.name, workload.text)
    }
}

fn validate_range<T>(key: &str, value: T, range: RangeInclusive<T>) -> Result<()>
where
    T: PartialOrd + std::fmt::Debug,
{
    let (min, max) = (range.start(), range.end());
    ensure!(range.contains(&value), "{key} is {value:?}, and must be {min:?} to {max:?}");
    Ok(())
}

fn validate_pair<T>(key: &str, [min, max]: [T; 2], range: RangeInclusive<T>) -> Result<()>
where
    T: PartialOrd + std::fmt::Debug + Copy,
{
    validate_range(&format!("the minimum of {key}"), min, range.clone())?;
    validate_range(&format!("the maximum of {key}"), max, range)?;
    ensure!(min <= max, "{key} is [{min:?}, {max:?}], and its minimum exceeds its maximum");
    Ok(())
}

/// Checks that `shares` are ratios whose sum is 1.
fn validate_shares(shares: &[(&str, f64)]) -> Result<()> {
    shares.iter().try_for_each(|&(key, share)| validate_range(key, share, 0.0..=1.0))?;
    let sum: f64 = shares.iter().map(|(_, share)| share).sum();
    if (sum - 1.0).abs() > 1e-9 {
        let keys: Vec<_> = shares.iter().map(|(key, _)| *key).collect();
        bail!("{} is {sum}, and must be 1", keys.join(" + "));
    }
    Ok(())
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    /// Returns a built-in workload in which each line of `changes` replaces the line of its key.
    pub(crate) fn modify_workload(name: &str, changes: &[&str]) -> Result<Workload> {
        let get_key = |line: &str| line.split(' ').next().map(str::to_owned);
        let text = Workload::load(Path::new(name))?.text;
        let is_kept = |line: &&str| changes.iter().all(|change| get_key(change) != get_key(line));
        let added = changes.iter().copied().filter(|change| change.contains('='));
        let lines: Vec<_> = text.lines().filter(is_kept).chain(added).collect();
        Workload::parse(name, &lines.join("\n"))
    }

    #[test]
    fn every_workload_file_is_built_in_and_valid() {
        let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("workloads");
        let names = directory.read_dir().unwrap().map(|entry| entry.unwrap().file_name());
        assert_eq!(names.filter(|name| name != "README.md").count(), BUILT_IN.len());
        for (name, _) in BUILT_IN {
            let from_file = Workload::load(&directory.join(format!("{name}.toml"))).unwrap();
            assert_eq!(Workload::load(Path::new(name)).unwrap().mix, from_file.mix);
        }
    }

    #[test]
    fn invalid_value_is_refused_by_name() {
        let cases = [
            ("scan_limit", "missing field `scan_limit`"),
            ("scan_limits = 1", "unknown field `scan_limits`"),
            ("seed = -1", "seed"),
            ("scan_ratio = 0.2", "scan_ratio is 1.0999"),
            ("late_ratio = nan", "late_ratio is NaN"),
            ("depot_count = 65537", "depot_count is 65537, and must be 1 to 65536"),
            ("depot_skew = -1", "depot_skew"),
            ("event_rate = 0", "event_rate is 0"),
            ("timestamp_resolution_us = 0", "timestamp_resolution_us"),
            ("parcel_id_bytes = [7, 8]", "the minimum of parcel_id_bytes is 7"),
            ("value_bytes = [16, 8]", "value_bytes is [16, 8]"),
            ("value_bytes = [8, 8, 8]", "value_bytes"),
            ("retention = 0", "retention"),
            ("lookup_recent_age_s = [0, 1]", "lookup_recent_age_s"),
            ("scan_window_s = 0", "scan_window_s"),
            ("scan_page_count = [0, 1]", "scan_page_count"),
            ("read_back_ratio = 1.5", "read_back_ratio is 1.5"),
            ("secondary_key = { value_bytes = 8, lookups_per_insert = 0 }", "value_bytes is 8"),
            ("burst_factor = 0.5", "burst_factor"),
            ("burst_factor = 1e308", "burst_factor is 1e308"),
            ("burst_period_s = 1e-320", "burst_period_s is 1e-320"),
            ("event_rate = 1e300", "event_rate is 1e300"),
            ("timestamp_resolution_us = 3_600_000_000", "timestamp_resolution_us is 3600000000"),
        ];
        for (change, expected) in cases {
            let message = modify_workload("parcel-mix", &[change]).unwrap_err().to_string();
            assert!(message.contains(expected), "{change}: {message}");
        }
        let changes = ["insert_ratio = 0.1", "delete_ratio = 0.2"];
        let message = modify_workload("parcel-mix", &changes).unwrap_err().to_string();
        assert!(message.contains("delete_ratio is 0.2"), "{message}");
    }

    #[test]
    fn file_saved_as_utf16_with_crlf_is_read() {
        let expected = Workload::load(Path::new("parcel-mix")).unwrap();
        let text = format!("\u{feff}{}", expected.text.replace('\n', "\r\n"));
        let file = tempfile::NamedTempFile::new().unwrap();
        let bytes: Vec<u8> = text.encode_utf16().flat_map(u16::to_le_bytes).collect();
        std::fs::write(file.path(), bytes).unwrap();
        assert_eq!(Workload::load(file.path()).unwrap().mix, expected.mix);
    }
}
