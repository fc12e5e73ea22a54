//! Requests on all keys of a range that return no value. Each is a task whose steps are pages of a scan, so it
//! resolves envelopes, waits for admission and stops at lost ranges as a scan does.
//!
//! | Module | Job |
//! | --- | --- |
//! | `count` | Exact and estimated counts |
//! | `listing` | Pages of keys whose cursor is an integer |

mod count;
mod listing;

use std::cell::Cell;
use std::ops::Bound;
use std::rc::Rc;

use farleaf_fabric::Purpose;

use self::count::CountLimits;
use crate::entries::Entries;
use crate::key::{copy_bytes, join_key};
use crate::pending::RequestId;
use crate::request::{Error, KeyRange, Request, Response, Span};
use crate::routes::Routes;

const MAX_READ_COUNT: u32 = 4;

pub(crate) struct Enumerator {
    routes: Rc<Routes>,
    running_count: Cell<usize>,
    count_limits: CountLimits,
}

impl Enumerator {
    pub(crate) fn new(routes: Rc<Routes>) -> Rc<Self> {
        Rc::new(Self { routes, running_count: Cell::new(0), count_limits: CountLimits::new() })
    }

    /// Starts a [`Request::Count`] or a [`Request::ListKeys`].
    pub(crate) fn start_request(self: &Rc<Self>, id: RequestId, request: Request) {
        // Requests that counted as running reads could keep their own steps from being admitted.
        self.routes.worker.pending.mark_waiting(id);
        self.running_count.update(|count| count + 1);
        let enumerator = self.clone();
        self.routes.spawner.spawn(Purpose::Scan.instrument(async move {
            let result = match request {
                Request::Count { range, exact_limit } => {
                    enumerator.count_entries(id, range.to_span(), exact_limit).await
                }
                Request::ListKeys { range, cursor, min_count } => {
                    enumerator.list_keys(id, range.to_span(), cursor, min_count).await
                }
                _ => unreachable!("{request:?} enumerates no keys"),
            };
            enumerator.running_count.update(|count| count - 1);
            enumerator.routes.worker.pending.complete(id, result, None);
        }));
    }

    /// Returns the first result of `read`, which fails for a node that is being changed.
    async fn retry_read<T>(&self, id: RequestId, read: impl AsyncFn() -> Option<T>) -> Option<T> {
        for attempt in (0..MAX_READ_COUNT).take_while(|_| self.routes.worker.pending.is_pending(id))
        {
            if let Some(result) = read().await {
                return Some(result);
            }
            self.routes.session.back_off(attempt).await;
        }
        None
    }

    /// Returns the first page of `span` and the rest of `span`. Values may be missing from the page.
    async fn read_page(
        &self,
        id: RequestId,
        mut span: Span,
        reverse: bool,
        limit: usize,
    ) -> Result<(Entries, Option<Span>), Error> {
        let request = Request::Scan { range: create_range(&span), reverse, limit };
        let Response::Page { entries, is_last } =
            self.routes.worker.pending.run_read_step(request, id).await?
        else {
            unreachable!("the response to Request::Scan is Response::Page")
        };
        self.routes.worker.pending.record_progress(id);
        let has_rest = match entries.get_last_key().filter(|_| !is_last) {
            None => false,
            Some(key) if reverse => {
                span.high = copy_bytes(key);
                span.low < span.high
            }
            Some(key) => {
                span.low = join_key(key, &[0]);
                span.high.is_empty() || span.low < span.high
            }
        };
        Ok((entries, has_rest.then_some(span)))
    }
}

fn create_range(Span { low, high }: &Span) -> KeyRange {
    let end = if high.is_empty() { Bound::Unbounded } else { Bound::Excluded(copy_bytes(high)) };
    KeyRange { start: Bound::Included(copy_bytes(low)), end }
}
