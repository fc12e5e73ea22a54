//! A small parcel API: record a scan, look one up, page the last ten minutes, trim old entries.
//!
//! A key is 18 big-endian bytes: the depot (2), the timestamp in microseconds (8) and the parcel id
//! (8). The value is the status text. It writes and deletes keys of depot 7, so it takes the pool as
//! an argument and not from `FARLEAF_MEMORY`.
//!
//! ```text
//! cargo run -p farleaf --example parcels HOST:PORT
//! ```

use std::error::Error;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use farleaf::{Bytes, Client, Options, TOKEN_VARIABLE, keys};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const MINUTE_US: u64 = 60_000_000;
const RECENT_WINDOW_US: u64 = 10 * MINUTE_US;

/// The key of one scan of a parcel.
#[derive(Clone, Copy, Debug, PartialEq)]
struct ScanId {
    depot: u16,
    timestamp_us: u64,
    parcel_id: u64,
}

impl ScanId {
    fn encode(self) -> Bytes {
        keys::encode(&(self.depot, self.timestamp_us, self.parcel_id))
    }

    fn decode(key: &[u8]) -> Result<Self> {
        let (depot, timestamp_us, parcel_id) = keys::decode(key)?;
        Ok(Self { depot, timestamp_us, parcel_id })
    }
}

struct Parcels(Client);

impl Parcels {
    /// Records a scan. Repeating the call is harmless, so it can be retried after any error.
    async fn record_scan(&self, id: ScanId, status: &str) -> Result<()> {
        Ok(self.0.put(id.encode(), status).await?)
    }

    async fn get_status(&self, id: ScanId) -> Result<Option<String>> {
        let value = self.0.get(id.encode()).await?;
        Ok(value.map(|status| String::from_utf8(status.to_vec())).transpose()?)
    }

    /// Returns one page of the last ten minutes of `depot`, newest first. `cursor` is the last scan
    /// of the previous page.
    async fn list_recent_scans(
        &self,
        depot: u16,
        now_us: u64,
        cursor: Option<ScanId>,
        page_size: usize,
    ) -> Result<Vec<(ScanId, String)>> {
        // A key without a parcel id sorts before every key with that timestamp.
        let start = keys::encode(&(depot, now_us - RECENT_WINDOW_US));
        let end = cursor.map_or_else(|| keys::encode(&(depot, now_us + 1)), ScanId::encode);
        let mut scan = self.0.scan(start..end).reverse().limit(page_size);
        let mut page = Vec::new();
        while let Some((key, status)) = scan.next_entry().await? {
            page.push((ScanId::decode(&key)?, String::from_utf8(status.to_vec())?));
        }
        Ok(page)
    }

    /// Deletes the scans of `depot` before `cutoff_us`, and returns their number.
    async fn trim_scans(&self, depot: u16, cutoff_us: u64) -> Result<u64> {
        Ok(self.0.delete_range(keys::encode(&depot)..keys::encode(&(depot, cutoff_us))).await?)
    }
}

async fn run_example(options: &Options) -> Result<()> {
    let parcels = Parcels(Client::connect(options).await?);
    let depot = 7;
    let now: Duration = SystemTime::now().duration_since(UNIX_EPOCH)?;
    let now_us = u64::try_from(now.as_micros())?;

    let create_id = |age_minutes| ScanId {
        depot,
        timestamp_us: now_us - age_minutes * MINUTE_US,
        parcel_id: 1000 + age_minutes,
    };
    for age_minutes in 0..15 {
        parcels.record_scan(create_id(age_minutes), "arrived").await?;
    }
    println!("parcel 1003: {:?}", parcels.get_status(create_id(3)).await?);

    let mut cursor = None;
    loop {
        let page = parcels.list_recent_scans(depot, now_us, cursor, 4).await?;
        let Some(&(last_id, _)) = page.last() else { break };
        println!("page: {:?}", page.iter().map(|(id, _)| id.parcel_id).collect::<Vec<_>>());
        cursor = Some(last_id);
    }

    println!("trimmed: {}", parcels.trim_scans(depot, now_us - RECENT_WINDOW_US).await?);
    parcels.0.close().await;
    Ok(())
}

fn main() -> Result<()> {
    let addresses = std::env::args().nth(1).ok_or("usage: parcels HOST:PORT,...")?;
    let token = std::env::var(TOKEN_VARIABLE).unwrap_or_default();
    futures::executor::block_on(run_example(&Options::new(addresses.split(',')).with_token(token)))
}

#[test]
fn retains_and_pages_the_last_ten_minutes() -> Result<()> {
    let cluster = farleaf::testing::TestCluster::start();
    futures::executor::block_on(async {
        run_example(&cluster.get_options()).await?;
        let parcels = Parcels(Client::connect(&cluster.get_options()).await?);
        let (newest_key, _) = parcels.0.scan(..).reverse().next_entry().await?.unwrap();
        let newest = ScanId::decode(&newest_key)?;
        assert_eq!(parcels.get_status(newest).await?.as_deref(), Some("arrived"));
        let page = parcels.list_recent_scans(7, newest.timestamp_us, Some(newest), 100).await?;
        assert!(page.iter().map(|(id, _)| id.parcel_id).eq(1001..=1010));
        assert_eq!(parcels.trim_scans(7, u64::MAX).await?, 11);
        Ok(())
    })
}
