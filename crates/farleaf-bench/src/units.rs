//! Parsers for the quantities on the command line.

pub use farleaf_launcher::units::{parse_capacity, parse_duration, parse_size};

const MAX_COUNT: f64 = 1e12;

/// Parses a whole number from 1 to 10^12, such as `100_000`, `1e5`, `100k`, `1.5M` or `3B`.
pub fn parse_count(text: &str) -> Result<u64, String> {
    let text = text.trim().to_lowercase().replace('_', "");
    let suffixes = [('k', "e3"), ('m', "e6"), ('b', "e9"), ('g', "e9")];
    let expand = |(suffix, power)| Some(text.strip_suffix(suffix)?.trim_end().to_owned() + power);
    match suffixes.into_iter().find_map(expand).unwrap_or(text).parse::<f64>() {
        Ok(count) if (1.0..=MAX_COUNT).contains(&count) && count.fract() == 0.0 => Ok(count as u64),
        _ => Err("expected a whole number from 1 to 1e12, such as 250000, 250k or 1.5M".to_owned()),
    }
}

/// Parses a finite number of event seconds that is not negative.
pub(crate) fn parse_event_time(text: &str) -> Result<f64, String> {
    let text = text.trim();
    let seconds = text.parse().ok().or_else(|| Some(parse_duration(text).ok()?.as_secs_f64()));
    let seconds = seconds.filter(|seconds| (0.0..1e9).contains(seconds));
    seconds.ok_or_else(|| "expected event seconds from 0 to 1e9, such as 22.5".to_owned())
}

/// Formats a count or a rate with three significant digits, such as `1.25M`.
pub(crate) fn format_count(count: f64) -> String {
    let units = [(1e9, "B"), (1e6, "M"), (1e3, "k")];
    let Some((scale, suffix)) = units.into_iter().find(|(scale, _)| count >= scale * 0.9995) else {
        return format!("{count:.0}");
    };
    let scaled = count / scale;
    let decimals = usize::from(scaled < 99.95) + usize::from(scaled < 9.995);
    format!("{scaled:.decimals$}{suffix}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_accept_suffixes_and_refuse_fractions() {
        for text in ["1100000", "1_100_000", "1.1e6", "1100k", " 1.1 M", "0.0011B"] {
            assert_eq!(parse_count(text), Ok(1_100_000), "{text}");
        }
        for text in ["0", "-5", "1.5", "1,5M", "nan", "inf", "1e13", ""] {
            assert!(parse_count(text).is_err(), "{text}");
        }
        assert_eq!([12.0, 999_999.0, 15.04e6].map(format_count), ["12", "1.00M", "15.0M"]);
    }
}
