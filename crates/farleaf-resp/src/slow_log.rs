//! The latest slow operations of all threads, and the `SLOWLOG` command that reads them.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, SystemTime};

use farleaf::{Completion, parse_integer};

use crate::commands::{Quoted, Refusal};
use crate::encoder::Encoder;
use crate::parser::Arguments;
use crate::reply_format::get_error_code;

pub(crate) const MAX_SLOW_LOG_LENGTH: usize = 128;
const DEFAULT_ENTRY_COUNT: usize = 10;

struct Entry {
    id: i64,
    finished_at: SystemTime,
    latency: Duration,
    /// The kind of the operation, its round trips and its result. A command is not kept while it runs.
    description: [String; 3],
    client_address: SocketAddr,
    client_name: String,
}

#[derive(Default)]
struct Entries {
    newest_first: VecDeque<Entry>,
    next_id: i64,
}

#[derive(Default)]
pub(crate) struct SlowLog(Mutex<Entries>);

impl SlowLog {
    #[cold]
    pub(crate) fn add_entry(
        &self,
        operation: &str,
        completion: &Completion,
        latency: Duration,
        (client_address, client_name): (SocketAddr, String),
    ) {
        let description = [
            operation.to_owned(),
            format!("round_trips={}", completion.round_trips),
            format!("result={}", completion.result.as_ref().map_or_else(get_error_code, |_| "OK")),
        ];
        let mut entries = self.lock_entries();
        let (id, finished_at) = (entries.next_id, SystemTime::now());
        entries.next_id += 1;
        entries.newest_first.truncate(MAX_SLOW_LOG_LENGTH - 1);
        let entry = Entry { id, finished_at, latency, description, client_address, client_name };
        entries.newest_first.push_front(entry);
    }

    /// `SLOWLOG GET [count] | LEN | RESET`
    pub(crate) fn run_command(
        &self,
        arguments: Arguments<'_>,
        encoder: &mut Encoder<'_>,
    ) -> Result<(), Refusal> {
        let entries = &mut self.lock_entries().newest_first;
        match (arguments.get(1).to_ascii_uppercase().as_slice(), arguments.len()) {
            (b"GET", 2 | 3) => {
                let count = arguments.iter_from(2).next().map(parse_count).transpose()?;
                let count = count.unwrap_or(DEFAULT_ENTRY_COUNT).min(entries.len());
                encoder.start_array(count);
                entries.iter().take(count).for_each(|entry| write_entry(entry, encoder));
            }
            (b"LEN", 2) => encoder.write_integer(entries.len() as i64),
            (b"RESET", 2) => {
                entries.clear();
                encoder.write_status("OK");
            }
            (b"GET" | b"LEN" | b"RESET", _) => return Err(Refusal::WrongArity("slowlog")),
            _ => return Err(Refusal::UnknownSubcommand("SLOWLOG", Quoted::new(arguments.get(1)))),
        }
        Ok(())
    }

    fn lock_entries(&self) -> MutexGuard<'_, Entries> {
        self.0.lock().expect("no thread panics while it holds the entries")
    }
}

/// Returns the number of entries that `argument` asks for. As in Valkey, -1 means all.
fn parse_count(argument: &[u8]) -> Result<usize, Refusal> {
    let count = parse_integer(argument).filter(|&count| count >= -1);
    let count = count.ok_or(Refusal::Invalid("count should be greater than or equal to -1"))?;
    Ok(count.try_into().unwrap_or(usize::MAX))
}

fn write_entry(entry: &Entry, encoder: &mut Encoder<'_>) {
    let unix_time = entry.finished_at.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    encoder.start_array(6);
    for number in [entry.id, unix_time.as_secs() as i64, entry.latency.as_micros() as i64] {
        encoder.write_integer(number);
    }
    encoder.start_array(entry.description.len());
    entry.description.iter().for_each(|text| encoder.write_bulk(text.as_bytes()));
    encoder.write_bulk(entry.client_address.to_string().as_bytes());
    encoder.write_bulk(entry.client_name.as_bytes());
}
