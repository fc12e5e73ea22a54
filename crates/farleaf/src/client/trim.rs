//! Retention: deletes the old entries of every group of keys, such as of every depot.

use std::ops::{Bound, RangeBounds};

use farleaf_tree::{Bytes, Error, KeyRange, MAX_KEY_BYTES, Request, Response, Write};

use super::Client;
use super::calls::wait_for_outcome;
use super::delete::Deletes;
use crate::IntoKeyRange;
use crate::keys::get_prefix_range;

/// Pages grow while they hold several groups.
const MIN_PAGE_ENTRIES: usize = 128;
const MAX_PAGE_ENTRIES: usize = 8192;
const MAX_PARALLEL_DELETES: usize = 4096;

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
    /// Returns `None` if `key` has no whole name.
    pub fn find_group<'a>(&self, key: &'a [u8], offset: usize) -> Option<&'a [u8]> {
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
    /// It finds the groups itself, and reads only the first entries of a large one. It is not atomic, and is safe to repeat or to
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
        self.run_trim(GroupSearch::new(prefix.as_ref(), grouping, expired, None)).await
    }

    /// As [`Client::trim`], but deletes a key only if `filter` also accepts its rest. Use it if the byte order alone
    /// cannot tell an old timestamp from other text. It reads every entry in `expired`, so it is slower for large groups.
    pub async fn trim_if(
        &self,
        prefix: impl AsRef<[u8]>,
        grouping: Grouping,
        expired: impl IntoKeyRange,
        mut filter: impl FnMut(&[u8]) -> bool + Send,
    ) -> Result<u64, Error> {
        self.run_trim(GroupSearch::new(prefix.as_ref(), grouping, expired, Some(&mut filter))).await
    }

    async fn run_trim(&self, mut search: GroupSearch<'_>) -> Result<u64, Error> {
        let max_count = MAX_PARALLEL_DELETES.min(self.0.threads.options.engine.max_pending);
        let (mut deletes, mut requests) = (Deletes::start(self)?, Vec::new());
        while let Some(range) = search.rest.clone() {
            let scan = Request::Scan { range, reverse: false, limit: search.page_limit };
            let reply = deletes.call.submit_batch(self.assign_thread(), vec![scan]);
            let response = wait_for_outcome(reply).await.map_err(|it| deletes.convert_error(it))?;
            search.add_deletes(response, &mut requests);
            while requests.len() >= max_count {
                deletes.run_requests(requests.drain(..max_count).collect()).await?;
            }
        }
        deletes.run_requests(requests).await?;
        Ok(deletes.key_count)
    }
}

type Filter<'a> = &'a mut (dyn FnMut(&[u8]) -> bool + Send);

/// A scan that skips the rest of the last group of each page, unless `filter` has to see it.
struct GroupSearch<'a> {
    prefix_length: usize,
    rest: Option<KeyRange>,
    grouping: Grouping,
    expired: KeyRange,
    filter: Option<Filter<'a>>,
    page_limit: usize,
}

impl<'a> GroupSearch<'a> {
    fn new(
        prefix: &[u8],
        grouping: Grouping,
        expired: impl IntoKeyRange,
        filter: Option<Filter<'a>>,
    ) -> Self {
        Self {
            prefix_length: prefix.len(),
            rest: Some(get_prefix_range(prefix)),
            grouping,
            expired: expired.into_key_range(),
            filter,
            page_limit: MIN_PAGE_ENTRIES,
        }
    }

    /// Advances past the groups in `response`, and adds the deletes of their expired keys to `requests`.
    ///
    /// Range deletes in one leaf run one after another, and deletes of single keys share a commit. So only a
    /// group whose expired keys continue beyond the page gets a range delete (journal/counting.md).
    fn add_deletes(&mut self, response: Response, requests: &mut Vec<Request>) {
        let Response::Page { entries, is_last } = response else {
            unreachable!("the response to Request::Scan is Response::Page")
        };
        let find_group = |key| self.grouping.find_group(key, self.prefix_length);
        let [start, end] =
            [&self.expired.start, &self.expired.end].map(|it| it.as_ref().map(|it| &it[..]));
        let is_within = |bounds: (Bound<&[u8]>, _), key: &[u8], group: &[u8]| {
            RangeBounds::<[u8]>::contains(&bounds, &key[group.len()..])
        };
        let last_key = entries.get_last_key().filter(|_| !is_last);
        let is_open = |group: &[u8]| {
            last_key.is_some_and(|key| is_within((Bound::Unbounded, end), key, group))
        };
        let last_group =
            last_key.and_then(find_group).filter(|group| self.filter.is_none() || !is_open(group));
        let open_group = last_group.filter(|group| is_open(group));
        for (key, _) in entries.iter() {
            let group = find_group(key).filter(|&group| Some(group) != open_group);
            if let Some(group) = group
                && is_within((start, end), key, group)
                && self.filter.as_mut().is_none_or(|filter| filter(&key[group.len()..]))
            {
                requests.push(Request::Write(Write::for_delete(Bytes::from_slice(key))));
            }
        }
        requests
            .extend(open_group.map(|group| Request::DeleteRange(self.get_expired_range(group))));

        let has_one_group = last_group.is_some_and(|group| entries.get_key(0).starts_with(group));
        let page_limit = if has_one_group { self.page_limit / 2 } else { self.page_limit * 2 };
        self.page_limit = page_limit.clamp(MIN_PAGE_ENTRIES, MAX_PAGE_ENTRIES);
        let start = match last_group.map(|group| get_prefix_range(group).end) {
            Some(Bound::Excluded(successor)) => Some(Bound::Included(successor)),
            Some(_) => None,
            None => last_key.map(|key| Bound::Excluded(Bytes::from_slice(key))),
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
