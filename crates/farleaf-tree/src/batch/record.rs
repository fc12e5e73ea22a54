//! The value of an idempotency key, which records the results of its group (docs/reference/formats.md).

use sha2::{Digest, Sha256};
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
/// Follows the results, and precedes the leading bytes of the SHA-256 of the operations. Chosen bytes defeat the hash in
/// the header. Earlier releases ignore the digest, and their records have none.
const DIGEST: u8 = 16;
const DIGEST_BYTES: usize = 20;

/// Returns the record of `group`, whose operations have had `results`.
pub(super) fn encode_record(
    group: &[BatchOperation],
    results: &[Result<Response, Error>],
) -> Result<Bytes, Error> {
    let operations = encode_operations(group);
    let mut record = encode_header(&operations);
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
        if record.len() + 1 + DIGEST_BYTES > MAX_VALUE_BYTES {
            return Err(Error::InvalidRequest("the results for an idempotency key exceed 64 KiB"));
        }
    }
    record.extend(encode_digest(&operations));
    Ok(Bytes::from_vec(record))
}

/// Returns the results in `record`, or `None` if it is not that of `group`.
pub(super) fn decode_record(
    group: &[BatchOperation],
    record: &[u8],
) -> Option<Vec<Result<Response, Error>>> {
    let operations = encode_operations(group);
    let bytes = &mut record.strip_prefix(&encode_header(&operations)[..])?;
    let decode_result = |_| {
        Some(match *bytes.split_off_first()? {
            ABSENT => Ok(Response::Value(None)),
            VALUE => Ok(Response::Value(Some(copy_bytes(take_string(bytes)?)))),
            COUNTER => Ok(Response::Counter(take_signed(bytes)?)),
            NOT_INTEGER => Err(Error::NotInteger),
            OVERFLOW => Err(Error::Overflow),
            tag @ WRITTEN..DIGEST => Ok(Response::Written {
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
    let results = group.iter().map(decode_result).collect::<Option<_>>()?;
    (bytes.is_empty() || *bytes == encode_digest(&operations)).then_some(results)
}

/// Returns the version and a hash of the encoded `operations`.
fn encode_header(operations: &[u8]) -> Vec<u8> {
    [&[VERSION][..], &xxh3_64(operations).to_le_bytes()].concat()
}

fn encode_digest(operations: &[u8]) -> Vec<u8> {
    [&[DIGEST][..], &Sha256::digest(operations)[..DIGEST_BYTES]].concat()
}

fn encode_operations(group: &[BatchOperation]) -> Vec<u8> {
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
    bytes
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
        assert_eq!(record[9..21], *b"\x09\x00\x01\x01y\x0e\x01y\x02\x03\x03\x04");
        assert_eq!(record[21..], *b"\x10\x0c\x4f\x64\x3d\xe5\xf1\x72\xe8\x69\xcf\x0d\xb1\xb9\x68\x0c\xa7\x02\x77\x5b\xbb");
        assert_eq!(decode_record(&group[..6], &record), None);
        // The records of earlier releases end before the digest.
        for length in 0..=record.len() {
            let expected = [21, record.len()].contains(&length).then(|| results.clone());
            assert_eq!(decode_record(group, &record[..length]), expected);
        }
    }

    /// These 8 bytes are a part of the public secret of XXH3, which then ignores the next ones.
    #[test]
    fn operations_with_the_same_xxh3_hash_do_not_share_a_record() {
        let records = [b"first!", b"second"].map(|suffix| {
            let value = [&b"\xde\xd4\x6d\xe9\x83\x90\x97\xdb"[..], suffix].concat();
            let mut batch = WriteBatch::new();
            batch.apply_once("id").put("k", value);
            let result = Ok(Response::Written { applied: true, existed: false, previous: None });
            (encode_record(batch.get_operations(), &[result.clone(), result]).unwrap(), batch)
        });
        assert_eq!(records[0].0[..9], records[1].0[..9]);
        assert_eq!(decode_record(records[1].1.get_operations(), &records[0].0), None);
    }
}
