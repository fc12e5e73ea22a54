//! A parcel service that stays consistent when it is killed at any moment.
//!
//! ```text
//! export FARLEAF_MEMORY=127.0.0.1:7400
//! echo "7 $(date +%s%6N) 41 250 arrived" | cargo run -p farleaf --example parcels ingest
//! cargo run -p farleaf --example parcels find 41
//! ```
//!
//! Each key is a tuple that starts with one letter. A time is in microseconds. examples/python/parcels.py uses the
//! same keys, so both programs can share a pool.
//!
//! | Key | Entry |
//! | --- | --- |
//! | `e`, depot, time, parcel | An event. Its value is the fee in cents and the status. |
//! | `p`, parcel, time, depot | The same event, by parcel |
//! | `o`, the time of ingestion, an `e` key | An event that no consumer has handled: the outbox |
//! | `i`, the rest of an `o` key | The idempotency key of its consumer |
//! | `i`, 255 | When `expire` read the outbox, and its oldest time then |
//! | `n`, depot | The number of events that consumers have handled |
//!
//! Every command can be repeated after any error. After a loss of key ranges, `ingest` of the same lines restores both
//! keys of every event. No replay can tell whether a consumer has handled an event, so `requeue` then resets the
//! counters and puts every stored event into the outbox. No other command may run until it has succeeded.

use std::collections::{BTreeMap, BTreeSet};
use std::error::Error;
use std::ops::Range;
use std::str::FromStr;
use std::time::{SystemTime, UNIX_EPOCH};
use std::{env, fmt, io};

use farleaf::blocking::{Client, Scan};
use farleaf::{Bytes, Grouping, Options, WriteBatch, keys};

type Result<T> = std::result::Result<T, Box<dyn Error>>;
type EventKey = (u8, u16, u64, u64);

const DEPOT_COUNT: u16 = 300;
const RECENT_WINDOW_US: u64 = 600_000_000;
const PAGE_LIMIT: usize = 50;
/// Every time has a zero as its first byte, which tells the outbox from other keys with its letter.
const OUTBOX_PREFIX: &[u8] = b"o\0";
/// No consumer takes this long from reading a page of the outbox to handling it.
const MAX_CONSUMER_DELAY_US: u64 = 3_600_000_000;
const WATERMARK_KEY: &[u8] = b"i\xff";
const USAGE: &str = "usage: parcels ingest | find PARCEL | depot DEPOT | bill START_US END_US | expire AGE_SECONDS | consume | requeue";

/// One scan of a parcel, or one side of a correction.
struct Event {
    depot: u16,
    time_us: u64,
    parcel: u64,
    fee_cents: i64,
    status: String,
}

impl Event {
    /// Returns the key by depot and the key by parcel.
    fn encode_keys(&self) -> [Bytes; 2] {
        let &Self { depot, time_us, parcel, .. } = self;
        [
            keys::encode(&(b'e', depot, time_us, parcel)),
            keys::encode(&(b'p', parcel, time_us, depot)),
        ]
    }

    fn decode_entry(key: &[u8], value: &[u8]) -> Result<Self> {
        let (depot, time_us, parcel) = match key.starts_with(b"e") {
            true => keys::decode(&key[1..])?,
            false => {
                keys::decode(&key[1..]).map(|(parcel, time_us, depot)| (depot, time_us, parcel))?
            }
        };
        let (fee_cents, status) = str::from_utf8(value)?.split_once(' ').ok_or("no status")?;
        Ok(Self { depot, time_us, parcel, fee_cents: fee_cents.parse()?, status: status.into() })
    }
}

impl FromStr for Event {
    type Err = Box<dyn Error>;

    fn from_str(text: &str) -> Result<Self> {
        let [depot, time_us, parcel, fee_cents, status] = *Vec::from_iter(text.split_whitespace())
        else {
            return Err(format!("{text:?} is not DEPOT TIME_US PARCEL FEE STATUS").into());
        };
        let (depot, time_us, parcel) = (depot.parse()?, time_us.parse()?, parcel.parse()?);
        if depot >= DEPOT_COUNT {
            return Err(format!("depot {depot} is not below {DEPOT_COUNT}").into());
        }
        Ok(Self { depot, time_us, parcel, fee_cents: fee_cents.parse()?, status: status.into() })
    }
}

impl fmt::Display for Event {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { depot, time_us, parcel, fee_cents, status } = self;
        write!(formatter, "{depot} {time_us} {parcel} {fee_cents} {status}")
    }
}

fn get_time_us() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |time| time.as_micros() as u64)
}

fn encode_period(depot: u16, times_us: &Range<u64>) -> Range<Bytes> {
    keys::encode(&(b'e', depot, times_us.start))..keys::encode(&(b'e', depot, times_us.end))
}

fn decode_events(scan: Scan) -> impl Iterator<Item = Result<Event>> {
    scan.map(|entry| {
        entry.map_err(Box::from).and_then(|(key, value)| Event::decode_entry(&key, &value))
    })
}

struct ParcelService(Client);

impl ParcelService {
    /// Stores the absent keys of `events` atomically, and returns whether there were any. It stores nothing if one of
    /// the keys has another event.
    fn ingest_events(&self, events: &[Event]) -> Result<bool> {
        let mut values = BTreeMap::new();
        for event in events {
            let value = format!("{} {}", event.fee_cents, event.status);
            values.extend(event.encode_keys().map(|key| (key, value.clone())));
        }
        if values.len() < 2 * events.len() {
            return Err("two events of one line have the same depot, time and parcel".into());
        }
        let mut absent_keys = BTreeSet::from_iter(values.keys());
        while !absent_keys.is_empty() {
            let mut batch = WriteBatch::new();
            absent_keys.iter().for_each(|&key| _ = batch.insert(key, &values[key]));
            for [event_key, parcel_key] in events.iter().map(Event::encode_keys) {
                if absent_keys.contains(&event_key) && absent_keys.contains(&parcel_key) {
                    let prefix = keys::encode(&(b'o', get_time_us()));
                    batch.insert([&prefix[..], &event_key].concat(), &values[&event_key]);
                }
            }
            if self.0.write_batch(batch)?.applied {
                return Ok(true);
            }
            // One stored key does not prove the others, since a lost range can have taken them.
            for ((key, value), stored) in values.iter().zip(self.0.get_many(values.keys())?) {
                match stored {
                    Some(stored) if *stored != *value.as_bytes() => return Ok(false),
                    Some(_) => absent_keys.remove(key),
                    None => absent_keys.insert(key),
                };
            }
        }
        Ok(false)
    }

    /// Returns the events of `parcel`, oldest first.
    fn find_parcel(&self, parcel: u64) -> Result<Vec<Event>> {
        decode_events(self.0.scan_prefix(keys::encode(&(b'p', parcel)))).collect()
    }

    /// Returns the number of events of `depot` in the last ten minutes, and the newest ones.
    fn read_depot_page(&self, depot: u16) -> Result<(u64, Vec<Event>)> {
        let range = encode_period(depot, &(get_time_us() - RECENT_WINDOW_US..u64::MAX));
        let events = decode_events(self.0.scan(range.clone()).reverse().limit(PAGE_LIMIT));
        Ok((self.0.count(range)?, events.collect::<Result<_>>()?))
    }

    /// Returns the fees of each depot at one moment, so that no correction counts half.
    fn export_bills(&self, times_us: Range<u64>) -> Result<BTreeMap<u16, i64>> {
        let (snapshot, mut totals) = (self.0.create_snapshot()?, BTreeMap::new());
        for depot in 0..DEPOT_COUNT {
            for event in decode_events(snapshot.scan(encode_period(depot, &times_us))) {
                *totals.entry(depot).or_default() += event?.fee_cents;
            }
        }
        Ok(totals)
    }

    /// Deletes the events before `cutoff_us`, and returns their number. The keys by parcel go first, so that
    /// none outlives its event.
    fn expire_events(&self, cutoff_us: u64) -> Result<u64> {
        let expired = ..keys::encode(&cutoff_us);
        self.expire_idempotency_keys(cutoff_us)?;
        self.0.trim("p", Grouping::Length(size_of::<u64>()), expired.clone())?;
        Ok(self.0.trim("e", Grouping::Length(size_of::<u16>()), expired)?)
    }

    /// Deletes those of the events that left the outbox so long ago that no consumer has them.
    fn expire_idempotency_keys(&self, mut end_us: u64) -> Result<()> {
        if let Some(entry) = self.0.scan_prefix(OUTBOX_PREFIX).limit(1).next() {
            end_us = end_us.min(keys::decode::<(u8, u64, EventKey)>(&entry?.0)?.1);
        }
        if let Some(watermark) = self.0.get(WATERMARK_KEY)? {
            let (read_at_us, handled_us): (u64, u64) = keys::decode(&watermark)?;
            if get_time_us() < read_at_us + MAX_CONSUMER_DELAY_US {
                return Ok(());
            }
            self.0.trim("i", Grouping::Length(0), ..keys::encode(&handled_us.min(end_us)))?;
        }
        match self.0.put(WATERMARK_KEY, keys::encode(&(get_time_us(), end_us))) {
            // The next run stores it.
            Err(farleaf::Error::PoolFull) => Ok(()),
            result => Ok(result?),
        }
    }

    /// Makes the consumers start over with the stored events, and returns their number.
    fn requeue_events(&self) -> Result<usize> {
        self.0.delete_range(OUTBOX_PREFIX..&b"o\x01"[..])?;
        let (prefix, mut event_count) = (keys::encode(&(b'o', get_time_us())), 0);
        for depot in 0..DEPOT_COUNT {
            self.0.delete(keys::encode(&(b'n', depot)))?;
            let mut scan = self.0.scan(encode_period(depot, &(0..u64::MAX)));
            while let Some(page) = scan.next_page()? {
                self.0
                    .put_many(page.iter().map(|(key, value)| ([&prefix, key].concat(), value)))?;
                event_count += page.len();
            }
        }
        Ok(event_count)
    }

    /// Handles the oldest events of the outbox once, beside any other consumers, and returns their number.
    ///
    /// It keeps no cursor, so it also finds an event whose ingestion has taken long.
    fn consume_page(&self) -> Result<usize> {
        let (mut batch, mut event_count) = (WriteBatch::new(), 0);
        for entry in self.0.scan_prefix(OUTBOX_PREFIX).limit(PAGE_LIMIT) {
            let key = entry?.0;
            let (_, ingested_at_us, event_key): (u8, u64, EventKey) = keys::decode(&key)?;
            batch.start_group().apply_once(keys::encode(&(b'i', ingested_at_us, event_key)));
            batch.increment(keys::encode(&(b'n', event_key.1)), 1);
            batch.start_group().delete(key);
            event_count += 1;
        }
        match self.0.write_batch(batch)?.results.into_iter().find_map(|result| result.err()) {
            Some(error) => Err(error.into()),
            None => Ok(event_count),
        }
    }
}

fn main() -> Result<()> {
    let arguments = Vec::from_iter(env::args().skip(1));
    let service = ParcelService(Client::connect(&Options::from_env()?)?);
    match *Vec::from_iter(arguments.iter().map(String::as_str)) {
        ["ingest"] => {
            for line in
                io::stdin().lines().filter(|it| !it.as_ref().is_ok_and(|it| it.trim().is_empty()))
            {
                let events = line?.split(';').map(str::parse).collect::<Result<Vec<_>>>()?;
                println!("{}", if service.ingest_events(&events)? { "new" } else { "repeated" });
            }
        }
        ["find", parcel] => {
            service.find_parcel(parcel.parse()?)?.iter().for_each(|it| println!("{it}"))
        }
        ["depot", depot] => {
            let (count, events) = service.read_depot_page(depot.parse()?)?;
            println!("{count}");
            events.iter().for_each(|event| println!("{event}"));
        }
        ["bill", start_us, end_us] => {
            for (depot, total) in service.export_bills(start_us.parse()?..end_us.parse()?)? {
                println!("{depot} {total}");
            }
        }
        ["expire", age_seconds] => {
            let age_us = age_seconds.parse::<u64>()?.saturating_mul(1_000_000);
            println!("{}", service.expire_events(get_time_us().saturating_sub(age_us))?);
        }
        ["consume"] => {
            while let event_count @ 1.. = service.consume_page()? {
                println!("{event_count}");
            }
        }
        ["requeue"] => println!("{}", service.requeue_events()?),
        _ => return Err(USAGE.into()),
    }
    Ok(())
}
