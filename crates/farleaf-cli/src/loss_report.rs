//! Reads the lost ranges from the saved output of `farleaf recover --json`.

use std::io::Read;
use std::ops::Bound;
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use farleaf::KeyRange;
use farleaf::admin::LossReport;
use serde::Deserialize;

use crate::encoding::KeyFormat;
use crate::standard_streams::open_input;

const MAX_REPORT_BYTES: u64 = 1 << 30;

/// Farleaf 0.5.0 printed neither the pool, nor the epoch, nor the key format.
#[derive(Deserialize)]
struct SavedReport {
    refusal: Option<String>,
    lost_ranges: Vec<SavedRange>,
    key_format: Option<String>,
    pool_id: Option<String>,
    #[serde(default)]
    loss_epoch: u64,
}

/// Both fields are required, so that a misspelled one does not widen the range.
#[derive(Deserialize)]
struct SavedRange {
    #[serde(deserialize_with = "Option::deserialize")]
    from: Option<String>,
    #[serde(deserialize_with = "Option::deserialize")]
    before: Option<String>,
}

/// Reads the report at `path`. `default_format` is that of its keys, unless it names another.
pub(crate) fn read_loss_report(path: &Path, default_format: &KeyFormat) -> Result<LossReport> {
    let mut bytes = Vec::new();
    open_input(path)?.take(MAX_REPORT_BYTES + 1).read_to_end(&mut bytes)?;
    ensure!(bytes.len() as u64 <= MAX_REPORT_BYTES, "it exceeds {MAX_REPORT_BYTES} bytes");
    parse_report(&bytes, default_format)
}

/// Skips the text around the reports, such as a prompt or log lines, and those that list no loss.
fn parse_report(bytes: &[u8], default_format: &KeyFormat) -> Result<LossReport> {
    // A byte order mark selects UTF-16.
    let (text, _, is_malformed) = encoding_rs::UTF_8.decode(bytes);
    ensure!(!is_malformed, "it is not UTF-8 text; expected the output of `farleaf recover --json`");
    let (mut reports, mut offset, mut end) = (Vec::new(), 0, 0);
    for (index, line) in text.split_inclusive(['\n', '\r']).enumerate() {
        if offset >= end && line.trim_start().starts_with('{') {
            let describe_line = || format!("the report that starts in line {}", index + 1);
            let mut values = serde_json::Deserializer::from_str(&text[offset..]).into_iter();
            let value: serde_json::Value =
                values.next().expect("a brace follows").with_context(describe_line)?;
            end = offset + values.byte_offset();
            if value.get("lost_ranges").is_some() {
                reports.push(SavedReport::deserialize(value).with_context(describe_line)?);
            }
        }
        offset += line.len();
    }
    ensure!(!reports.is_empty(), "it does not hold the output of `farleaf recover --json`");
    reports.retain(|report| report.refusal.is_none());
    ensure!(!reports.is_empty(), "that recovery was refused, so its ranges are only a preview");
    reports.retain(|report| !report.lost_ranges.is_empty());
    let reports = reports.into_iter().map(|report| report.convert_keys(default_format));
    let mut reports = reports.collect::<Result<Vec<_>>>()?;
    reports.dedup();
    ensure!(reports.len() <= 1, "it holds {} different reports; keep only the last", reports.len());
    Ok(reports.pop().unwrap_or_default())
}

impl SavedReport {
    fn convert_keys(self, default_format: &KeyFormat) -> Result<LossReport> {
        let format = self.key_format.map_or(Ok(default_format.clone()), |text| text.parse());
        let format = format.map_err(|reason| anyhow!("invalid key_format: {reason}"))?;
        let parse_key = |text: &Option<String>| {
            let key = text.as_ref().map(|text| format.parse_key(text.as_ref())).transpose();
            key.map_err(|error| anyhow!("{error}"))
        };
        let convert_range = |SavedRange { from, before }: &SavedRange| {
            let (start, end) = (parse_key(from)?.unwrap_or_default(), parse_key(before)?);
            if end.as_ref().is_some_and(|end| *end <= start) {
                bail!("the range from {from:?} before {before:?} is empty in key format {format}");
            }
            let end = end.map_or(Bound::Unbounded, Bound::Excluded);
            Ok(KeyRange { start: Bound::Included(start), end })
        };
        let pool_id = self.pool_id.map(|text| u64::from_str_radix(text.trim(), 16)).transpose();
        Ok(LossReport {
            pool_id: pool_id.context("invalid pool_id")?,
            loss_epoch: self.loss_epoch,
            lost_ranges: self.lost_ranges.iter().map(convert_range).collect::<Result<_>>()?,
        })
    }
}

#[cfg(test)]
mod tests {
    use farleaf::{Bytes, IntoKeyRange, keys};

    use super::*;

    const REPORT: &str = r#"{"refusal":null,"lost_ranges":[{"from":null,"before":"(7,é)"},{"from":"hex:09","before":null}],"key_format":"tuple:u8,str","pool_id":"ff000000000000a1","loss_epoch":4}"#;

    fn parse_bytes(bytes: impl AsRef<[u8]>) -> Result<LossReport> {
        parse_report(bytes.as_ref(), &"hex".parse().unwrap())
    }

    #[test]
    fn a_report_is_read_however_it_was_saved() {
        let ranges =
            [(Bytes::new()..keys::encode(&(7_u8, "é"))).into_key_range(), ([9]..).into_key_range()];
        let expected = LossReport {
            pool_id: Some(0xff00_0000_0000_00a1),
            loss_epoch: 4,
            lost_ranges: ranges.into(),
        };
        let value: serde_json::Value = serde_json::from_str(REPORT).unwrap();
        for text in [
            format!("\u{feff}{REPORT}\r\n"),
            format!("{value:#}\n").replace('\n', "\r\n"),
            format!("$ farleaf recover --json\n{{\"level\":\"WARN\"}}\n  {REPORT}\n$ exit\n"),
            format!("{REPORT}\n{REPORT}\n{{\"lost_ranges\":[]}}\n"),
        ] {
            assert_eq!(parse_bytes(&text).unwrap(), expected, "{text}");
        }
        let units: Vec<_> = format!("\u{feff}{REPORT}").encode_utf16().collect();
        for encode_unit in [u16::to_le_bytes, u16::to_be_bytes] {
            let bytes: Vec<_> = units.iter().copied().flat_map(encode_unit).collect();
            assert_eq!(parse_bytes(bytes).unwrap(), expected);
        }
    }

    #[test]
    fn an_unusable_report_names_the_cause() {
        for (text, expected) in [
            (String::new(), "does not hold the output"),
            ("lost\tfrom a\tbefore b\n".to_owned(), "does not hold the output"),
            (REPORT[..60].to_owned(), "EOF while parsing"),
            (REPORT.replace(r#""before":null"#, r#""to":"hex:0a""#), "missing field `before`"),
            (REPORT.replace(r#""before":null"#, r#""before":"hex:08""#), "is empty"),
            (REPORT.replace("tuple:u8,str", "hex"), "invalid key"),
            (REPORT.replace(r#""refusal":null"#, r#""refusal":"risk""#), "was refused"),
            (format!("{REPORT}\n{}", REPORT.replace(":4", ":9")), "2 different reports"),
        ] {
            let message = format!("{:#}", parse_bytes(&text).unwrap_err());
            assert!(message.contains(expected), "{text}: {message}");
        }
    }
}
