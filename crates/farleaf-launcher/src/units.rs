//! Parsers for the sizes and durations in the options of a node.

use std::time::Duration;

use bytesize::ByteSize;

const MIN_CAPACITY: ByteSize = ByteSize::mib(16);

/// Parses a size such as `256MiB` or `1.5GB`.
pub fn parse_size(text: &str) -> Result<u64, String> {
    let size = text.trim().parse::<ByteSize>();
    size.map(|size| size.as_u64()).map_err(|_| "expected a size such as 256MiB or 1.5GB".to_owned())
}

/// Parses the capacity of a memory server, which is 16 MiB or more.
pub fn parse_capacity(text: &str) -> Result<u64, String> {
    match parse_size(text)? {
        byte_count if byte_count < MIN_CAPACITY.as_u64() => {
            Err(format!("{byte_count} bytes are below the minimum of 16MiB"))
        }
        byte_count => Ok(byte_count),
    }
}

/// Parses a duration such as `60s` or `1.5ms`, in any letter case. It refuses the unit `m`, which
/// means minutes or months in other programs.
pub fn parse_duration(text: &str) -> Result<Duration, String> {
    let text = text.trim().to_lowercase();
    if text.split(|character: char| !character.is_alphabetic()).any(|unit| unit == "m") {
        return Err("the unit m or M is ambiguous; write min or months".to_owned());
    }
    humantime::parse_duration(&text).map_err(|error| error.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_duration_has_any_letter_case_and_no_ambiguous_unit() {
        for text in ["6M", "6m", "6 M", "1.5M", "1y 6M", "1y6m2d"] {
            assert!(parse_duration(text).unwrap_err().contains("ambiguous"), "{text}");
        }
        assert_eq!(parse_duration(" 6MIN "), Ok(Duration::from_mins(6)));
        assert_eq!(parse_duration("6Ms"), Ok(Duration::from_millis(6)));
        assert_eq!(parse_duration("6Months").unwrap().as_secs() / 86_400, 182);
    }
}
