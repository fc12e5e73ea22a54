//! Retention: deletes the old entries of every group of keys, such as of every depot.

use std::ops::Bound;

use farleaf_tree::{Bytes, Error, KeyRange, MAX_KEY_BYTES, Request, Response};

use super::Client;
use super::calls::wait_for_outcome;
use super::delete::RangeDeletes;
use crate::IntoKeyRange;
use crate::keys::get_prefix_range;

/// A page that looks for groups has this many entries for each group of the previous page.
const ENTRIES_PER_GROUP: usize = 8;
const MAX_PAGE_ENTRIES: usize = 4096;
const MAX_PARALLEL_DELETES: usize = 1024;

/// Where the name of a group ends, in the part of a key that follows the prefix of [`Client::trim`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Grouping {
    /// After this many bytes. With 0, all keys form one group.
    Length(usize),
    /// After the first occurrence of these bytes. A string field of [`keys`](crate::keys) ends in `[0, 0]`.
    Terminator(Vec<u8>),
}

impl Grouping {
    /// Returns the start of `key` up to the end of the name of its group, which begins at `offset`.
    fn find_group<'a>(&self, key: &'a [u8], offset: usize) -> Option<&'a [u8]> {
        match self {
            Self::Length(length) => key.get(..offset.checked_add(*length)?),
            Self::Terminator(bytes) => {
                let mut starts = (offset + bytes.len()..=key.len()).map(|end| &key[..end]);
                starts.find(|start| start.ends_with(bytes))
            }
        }
    }
}

impl Client {
    /// Deletes each key that consists of `prefix`, the name of a group, and a rest that is in `expired`. Returns
    /// the number of those keys. A key without a whole name stays.
    ///
    /// It finds the groups itself, and reads only their first entries. It is not atomic, and is safe to repeat or to
    /// run twice at once.
    ///
    /// ```
    /// use farleaf::{Grouping, keys};
    ///
    /// # let cluster = farleaf::testing::TestCluster::start();
    /// # futures::executor::block_on(async {
    /// # let client = farleaf::Client::connect(&cluster.get_options()).await?;
    /// for (depot, timestamp) in [(7_u16, 100_u64), (7, 300), (8, 199), (8, 200)] {
    ///     client.put(keys::encode(&(b'e', depot, timestamp)), "arrived").await?;
    /// }
    /// let cutoff = keys::encode(&200_u64);
    /// assert_eq!(client.trim("e", Grouping::Length(2), ..cutoff).await?, 2);
    /// # Ok::<(), Box<dyn std::error::Error>>(()) }).unwrap();
    /// ```
    pub async fn trim(
        &self,
        prefix: impl AsRef<[u8]>,
        grouping: Grouping,
        expired: impl IntoKeyRange,
    ) -> Result<u64, Error> {
        let mut search = GroupSearch {
            prefix_length: prefix.as_ref().len(),
            rest: Some(get_prefix_range(prefix)),
            grouping,
            expired: expired.into_key_range(),
            group_count: 1,
        };
        let max_count = MAX_PARALLEL_DELETES.min(self.0.threads.options.engine.max_pending);
        let (mut deletes, mut ranges) = (RangeDeletes::start(self)?, Vec::new());
        while let Some(request) = search.create_request() {
            let reply = deletes.call.submit_batch(self.assign_thread(), vec![request]);
            let response = wait_for_outcome(reply).await.map_err(|it| deletes.convert_error(it))?;
            search.add_expired_ranges(response, &mut ranges);
            while ranges.len() >= max_count {
                deletes.delete_ranges(ranges.drain(..max_count).collect()).await?;
            }
        }
        deletes.delete_ranges(ranges).await?;
        Ok(deletes.key_count)
    }
}

/// A scan that skips the rest of the last group of each page.
struct GroupSearch {
    prefix_length: usize,
    rest: Option<KeyRange>,
    grouping: Grouping,
    expired: KeyRange,
    /// The groups of the last page, and its keys without one.
    group_count: usize,
}

impl GroupSearch {
    fn create_request(&self) -> Option<Request> {
        let limit = (self.group_count * ENTRIES_PER_GROUP).min(MAX_PAGE_ENTRIES);
        Some(Request::Scan { range: self.rest.clone()?, reverse: false, limit })
    }

    /// Advances past the groups in `response`, and adds their expired parts to `ranges`.
    fn add_expired_ranges(&mut self, response: Response, ranges: &mut Vec<KeyRange>) {
        let Response::Page { entries, is_last } = response else {
            unreachable!("the response to Request::Scan is Response::Page")
        };
        let mut last_group = None;
        self.group_count = 0;
        for (key, _) in entries.iter() {
            let group = self.grouping.find_group(key, self.prefix_length);
            if group.is_none() || group != last_group {
                self.group_count += 1;
                let range = group.map(|group| self.get_expired_range(group));
                let may_have_entry = |range: &KeyRange| match &range.end {
                    Bound::Included(end) => *key <= **end,
                    Bound::Excluded(end) => *key < **end,
                    Bound::Unbounded => true,
                };
                ranges.extend(range.filter(may_have_entry));
            }
            last_group = group;
        }
        let start = match last_group.map(|group| get_prefix_range(group).end) {
            _ if is_last => None,
            Some(Bound::Excluded(successor)) => Some(Bound::Included(successor)),
            Some(_) => None,
            None => entries.get_last_key().map(|key| Bound::Excluded(Bytes::from_slice(key))),
        };
        self.rest = self.rest.take().zip(start).map(|(rest, start)| KeyRange { start, ..rest });
    }

    fn get_expired_range(&self, group: &[u8]) -> KeyRange {
        let whole = get_prefix_range(group);
        KeyRange {
            start: join_bound(group, &self.expired.start, Bound::Excluded).unwrap_or(whole.start),
            end: join_bound(group, &self.expired.end, Bound::Included).unwrap_or(whole.end),
        }
    }
}

/// Returns `bound` with `group` before its key, unless it has none. A bound that would be longer than any key
/// selects the same keys as its start does with `create_truncated`.
fn join_bound(
    group: &[u8],
    bound: &Bound<Bytes>,
    create_truncated: fn(Bytes) -> Bound<Bytes>,
) -> Option<Bound<Bytes>> {
    match bound.as_ref().map(|rest| Bytes::from_vec([group, rest].concat())) {
        Bound::Unbounded => None,
        Bound::Included(key) | Bound::Excluded(key) if key.len() > MAX_KEY_BYTES => {
            Some(create_truncated(Bytes::from_slice(&key[..MAX_KEY_BYTES])))
        }
        joined => Some(joined),
    }
}
