//! Loads sorted input in large chunks.

use std::mem;

use farleaf_tree::{Entries, Error, Request};

use super::calls::{Call, wait_for_outcome};
use super::inbox::Reply;
use super::lane::Outcome;
use super::thread::ThreadGroup;
use super::{Client, validate_entry};

const CHUNK_BYTES: usize = 1 << 20;
const MAX_CHUNK_ENTRIES: usize = 64 << 10;

/// Why a bulk load stopped, and how far it got.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the load stopped after {loaded_count} entries: {error}")]
pub struct BulkLoadError {
    /// This many entries at the start of the input are stored. For invalid input, it is the index of
    /// the invalid entry.
    pub loaded_count: u64,
    /// What happened to the remaining entries.
    pub error: Error,
}

impl Client {
    /// Stores `entries`, whose keys must ascend strictly, in dense leaves, and returns their number.
    ///
    /// It replaces existing values and is not atomic. One call keeps one worker thread busy, so split
    /// a large input into disjoint ranges and load those concurrently. `entries` is read on the
    /// calling thread, about 1 MiB between two await points.
    ///
    /// ```
    /// # let cluster = farleaf::testing::TestCluster::start();
    /// # futures::executor::block_on(async {
    /// # let client = farleaf::Client::connect(&cluster.get_options()).await?;
    /// let entries = (0..10_000_u32).map(|index| (index.to_be_bytes(), "value"));
    /// assert_eq!(client.bulk_load(entries).await?, 10_000);
    /// # Ok::<(), Box<dyn std::error::Error>>(()) }).unwrap();
    /// ```
    pub async fn bulk_load(
        &self,
        entries: impl IntoIterator<Item = (impl AsRef<[u8]>, impl AsRef<[u8]>)>,
    ) -> Result<u64, BulkLoadError> {
        let mut loader = ChunkLoader::new(self);
        let mut chunk = Entries::default();
        let mut previous_last_key = None;
        let mut validation = Ok(());
        for (key, value) in entries {
            let (key, value) = (key.as_ref(), value.as_ref());
            validation = if Some(key) <= chunk.get_last_key().or(previous_last_key.as_deref()) {
                Err(Error::InvalidRequest("the keys of a bulk load must ascend strictly"))
            } else {
                validate_entry(key, value)
            };
            if validation.is_err() {
                break;
            }
            chunk.push(key, value);
            if chunk.get_byte_count() >= CHUNK_BYTES || chunk.len() == MAX_CHUNK_ENTRIES {
                previous_last_key = Some(key.to_vec());
                let next_chunk = Entries::with_capacity(chunk.len(), chunk.get_byte_count());
                loader.submit_chunk(mem::replace(&mut chunk, next_chunk)).await?;
            }
        }
        loader.submit_chunk(chunk).await?;
        let loaded_count = loader.wait_for_chunk().await?;
        validation.map(|()| loaded_count).map_err(|error| BulkLoadError { loaded_count, error })
    }
}

/// Loads the consecutive chunks of one range while the caller builds the next.
///
/// Only one chunk is in flight, because each continues in the last leaf of the one before it.
pub(crate) struct ChunkLoader<'a> {
    call: Result<Call<&'a ThreadGroup>, Error>,
    thread_index: usize,
    in_flight: Option<(Reply<Vec<Outcome>>, usize)>,
    loaded_count: u64,
}

impl<'a> ChunkLoader<'a> {
    pub(crate) fn new(client: &'a Client) -> Self {
        Self {
            call: client.start_call(),
            thread_index: client.assign_thread(),
            in_flight: None,
            loaded_count: 0,
        }
    }

    /// Waits for the previous chunk, and starts `chunk`.
    pub(crate) async fn submit_chunk(&mut self, chunk: Entries) -> Result<(), BulkLoadError> {
        let loaded_count = self.wait_for_chunk().await?;
        if let entry_count @ 1.. = chunk.len() {
            let call = self
                .call
                .as_ref()
                .map_err(|error| BulkLoadError { loaded_count, error: error.clone() })?;
            let reply = call.submit_batch(self.thread_index, vec![Request::Load(chunk)]);
            self.in_flight = Some((reply, entry_count));
        }
        Ok(())
    }

    /// Waits for the chunk in flight, and returns the number of entries stored so far.
    pub(crate) async fn wait_for_chunk(&mut self) -> Result<u64, BulkLoadError> {
        if let Some((reply, entry_count)) = self.in_flight.take() {
            let loaded_count = self.loaded_count;
            wait_for_outcome(reply).await.map_err(|error| BulkLoadError { loaded_count, error })?;
            self.loaded_count += entry_count as u64;
        }
        Ok(self.loaded_count)
    }
}
