//! The messages on the pipes between the controller and a compute server.

use std::io::{self, Read, Write};
use std::time::Duration;

use anyhow::Result;
use farleaf::{BatchOutcome, Bytes, Cause, Entries, Error, Options, Response};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::clock::Clock;
use crate::workload::{Operation, SeededBug};

/// The only message to a compute server. It stops when its standard input then closes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Assignment {
    pub(crate) memory_servers: Vec<String>,
    pub(crate) clock: Clock,
    pub(crate) seed: u64,
    /// A number that no other process of the run has.
    pub(crate) stream: u32,
    pub(crate) total_rate: f64,
    pub(crate) own_rate: f64,
    pub(crate) max_node_entries: Option<usize>,
    pub(crate) seeded_bug: Option<SeededBug>,
}

impl Assignment {
    pub(crate) fn configure_options(&self, options: Options) -> Options {
        match self.max_node_entries {
            Some(entry_count) => options.with_max_node_entries(entry_count),
            None => options,
        }
    }
}

/// What a compute server reports before each call into the library. A pipe keeps its content when
/// the writer is killed, so every operation that may have started is in the history.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Batch {
    /// A time after every completion in `finished` and before every submission in `started`.
    pub(crate) time: Duration,
    /// Operations are numbered from 0 in the order of `started`.
    pub(crate) finished: Vec<(u64, Reply)>,
    pub(crate) started: Vec<Operation>,
}

/// The serializable form of the result of a request.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Reply {
    Value(Option<Bytes>),
    Written { applied: bool, existed: bool, previous: Option<Bytes> },
    Page { entries: Vec<(Bytes, Bytes)>, is_last: bool },
    Deleted(u64),
    Loaded,
    Counter(i64),
    Batch { applied: bool, results: Vec<Reply> },
    Failed { may_have_applied: bool, message: String },
}

impl Reply {
    pub(crate) fn from_result(result: Result<Response, Error>) -> Self {
        match result {
            Ok(Response::Value(value)) => Self::Value(value),
            Ok(Response::Written { applied, existed, previous }) => {
                Self::Written { applied, existed, previous }
            }
            Ok(Response::Page { entries, is_last }) => {
                let copy_entry = |(key, value)| (Bytes::from_slice(key), Bytes::from_slice(value));
                Self::Page { entries: entries.iter().map(copy_entry).collect(), is_last }
            }
            Ok(Response::Deleted(key_count)) => Self::Deleted(key_count),
            Ok(Response::Loaded) => Self::Loaded,
            Ok(Response::Counter(sum)) => Self::Counter(sum),
            Ok(Response::Batch(BatchOutcome { applied, results })) => Self::Batch {
                applied,
                results: results.into_iter().map(Self::from_result).collect(),
            },
            Ok(response) => unreachable!("no operation of the workload has {response:?}"),
            Err(error) => Self::Failed {
                may_have_applied: error.may_have_applied(),
                message: error.to_string(),
            },
        }
    }

    /// Reverses [`Reply::from_result`], except for the cause of an error.
    pub(crate) fn into_result(self) -> Result<Response, Error> {
        Ok(match self {
            Self::Value(value) => Response::Value(value),
            Self::Written { applied, existed, previous } => {
                Response::Written { applied, existed, previous }
            }
            Self::Page { entries: pairs, is_last } => {
                let mut entries = Entries::default();
                pairs.iter().for_each(|(key, value)| entries.push(key, value));
                Response::Page { entries, is_last }
            }
            Self::Deleted(key_count) => Response::Deleted(key_count),
            Self::Loaded => Response::Loaded,
            Self::Counter(sum) => Response::Counter(sum),
            Self::Batch { applied, results } => Response::Batch(BatchOutcome {
                applied,
                results: results.into_iter().map(Self::into_result).collect(),
            }),
            Self::Failed { may_have_applied: true, .. } => {
                return Err(Error::OutcomeUnknown(Cause::Closed));
            }
            Self::Failed { .. } => return Err(Error::NotApplied(Cause::Closed)),
        })
    }
}

/// Writes a message and its length with one call.
pub(crate) fn write_message(output: &mut impl Write, message: &impl Serialize) -> Result<()> {
    let mut bytes = postcard::to_extend(message, vec![0; 4])?;
    let length = u32::try_from(bytes.len() - 4)?;
    bytes[..4].copy_from_slice(&length.to_le_bytes());
    Ok(output.write_all(&bytes)?)
}

/// Reads a message. Returns `None` at the end of the input, also within a message, whose writer was
/// then killed before it acted on it.
pub(crate) fn read_message<T: DeserializeOwned>(input: &mut impl Read) -> Result<Option<T>> {
    let mut read_bytes = || {
        let mut length = [0; 4];
        input.read_exact(&mut length)?;
        let mut bytes = vec![0; u32::from_le_bytes(length) as usize];
        input.read_exact(&mut bytes).map(|()| bytes)
    };
    match read_bytes() {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(None),
        result => Ok(Some(postcard::from_bytes(&result?)?)),
    }
}
