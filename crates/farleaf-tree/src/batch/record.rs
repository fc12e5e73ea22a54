//! The value of an idempotency key, which records the results of its group (docs/reference/formats.md).

use xxhash_rust::xxh3::xxh3_64;

use crate::format::varint::{push_signed, push_string, take_signed, take_string};
use crate::key::copy_bytes;
use crate::request::{BatchOperation, Bytes, Condition, Error, MAX_VALUE_BYTES, Response};

const VERSION: u8 = 1;

const ABSENT: u8 = 0;
const VALUE: u8 = 1;
const COUNTER: u8 = 2;
const NOT_INTEGER: u8 = 3;
const OVERFLOW: u8 = 4;
/// The tag of a write has this bit and any of the next three.
const WRITTEN: u8 = 8;
const APPLIED: u8 = 1;
const EXISTED: u8 = 2;
const HAS_PREVIOUS: u8 = 4;

/// Returns the record of `group`, whose operations have had `results`.
pub(super) fn encode_record(
    group: &[BatchOperation],
    results: &[Result<Response, Error>],
) -> Result<Bytes, Error> {
    let mut record = encode_header(group);
    for result in results {
        let (tag, value) = match result {
            Ok(Response::Value(value)) => (if value.is_some() { VALUE } else { ABSENT }, value),
            Ok(Response::Written { applied, existed, previous }) => {
                let flags =
                    [(*applied, APPLIED), (*existed, EXISTED), (previous.is_some(), HAS_PREVIOUS)];
                (
                    flags
                        .iter()
                        .fold(WRITTEN, |tag, &(is_set, bit)| tag | (u8::from(is_set) * bit)),
                    previous,
                )
            }
            Ok(Response::Counter(_)) => (COUNTER, &None),
            Err(Error::NotInteger) => (NOT_INTEGER, &None),
            Err(Error::Overflow) => (OVERFLOW, &None),
            _ => unreachable!("no operation of a batch has the result {result:?}"),
        };
        record.push(tag);
        value.iter().for_each(|value| push_string(&mut record, value));
        if let Ok(Response::Counter(sum)) = *result {
            push_signed(&mut record, sum);
        }
        if record.len() > MAX_VALUE_BYTES {
            return Err(Error::InvalidRequest("the results for an idempotency key exceed 64 KiB"));
        }
    }
    Ok(Bytes::from_vec(record))
}

/// Returns the results in `record`, or `None` if it is not that of `group`.
pub(super) fn decode_record(
    group: &[BatchOperation],
    record: &[u8],
) -> Option<Vec<Result<Response, Error>>> {
    let bytes = &mut record.strip_prefix(&encode_header(group)[..])?;
    let decode_result = |_| {
        Some(match *bytes.split_off_first()? {
            ABSENT => Ok(Response::Value(None)),
            VALUE => Ok(Response::Value(Some(copy_bytes(take_string(bytes)?)))),
            COUNTER => Ok(Response::Counter(take_signed(bytes)?)),
            NOT_INTEGER => Err(Error::NotInteger),
            OVERFLOW => Err(Error::Overflow),
            tag @ WRITTEN..16 => Ok(Response::Written {
                applied: tag & APPLIED != 0,
                existed: tag & EXISTED != 0,
                previous: match tag & HAS_PREVIOUS {
                    0 => None,
                    _ => Some(copy_bytes(take_string(bytes)?)),
                },
            }),
            _ => return None,
        })
    };
    group.iter().map(decode_result).collect()
}

/// Returns the version and a hash of the operations.
fn encode_header(group: &[BatchOperation]) -> Vec<u8> {
    let mut bytes = Vec::new();
    for operation in group {
        bytes.push(match operation {
            BatchOperation::Get(_) => 0,
            BatchOperation::Write(_) => 1,
            BatchOperation::Check(_) => 2,
            BatchOperation::Once(_) => 3,
        });
        push_string(&mut bytes, operation.get_key());
        let Some(write) = operation.get_write() else { continue };
        bytes.extend([write.return_previous, write.value.is_some()].map(u8::from));
        push_string(&mut bytes, write.value.as_deref().unwrap_or_default());
        let (code, operand): (u8, &[u8]) = match &write.condition {
            Condition::Always => (0, &[]),
            Condition::Absent => (1, &[]),
            Condition::Present => (2, &[]),
            Condition::Equals(expected) => (3, expected),
            Condition::Increment(amount) => (4, &amount.to_le_bytes()),
            Condition::BatchStep(_) => unreachable!("a valid batch has no step"),
        };
        bytes.push(code);
        push_string(&mut bytes, operand);
    }
    [&[VERSION][..], &xxh3_64(&bytes).to_le_bytes()].concat()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::request::WriteBatch;

    /// A client can resend a request across an upgrade, so these bytes never change.
    #[test]
    fn a_record_has_every_kind_of_result_and_a_stable_encoding() {
        let mut batch = WriteBatch::new();
        batch.apply_once("id").get("a").get("b").compare_and_swap("b", Some(b"x"), None);
        batch.increment("c", -2).increment("b", 1).increment("d", 1);
        let create_written =
            |applied, existed, previous| Response::Written { applied, existed, previous };
        let results = vec![
            Ok(create_written(true, false, None)),
            Ok(Response::Value(None)),
            Ok(Response::Value(Some(copy_bytes(b"y")))),
            Ok(create_written(false, true, Some(copy_bytes(b"y")))),
            Ok(Response::Counter(-2)),
            Err(Error::NotInteger),
            Err(Error::Overflow),
        ];
        let group = batch.get_operations();
        let record = encode_record(group, &results).unwrap();
        assert_eq!(record[..9], [1, 162, 125, 152, 135, 34, 244, 230, 189]);
        assert_eq!(record[9..], *b"\x09\x00\x01\x01y\x0e\x01y\x02\x03\x03\x04");
        assert_eq!(decode_record(group, &record), Some(results));
        assert_eq!(decode_record(&group[..6], &record), None);
        assert!((0..record.len()).all(|length| decode_record(group, &record[..length]).is_none()));
    }
}
