//! Experiment: inserts go to one replicated, unsorted ring, whose slots are reserved by `FAA`
//! (journal/faa-ring.md). It assumes that every inserted key is new and that nothing fails.
//!
//! One worker, the drainer, folds the ring into the tree with loads and then advances its head. A
//! scan reads the header, and then the tree and the undrained window in parallel. A lookup does so
//! only after the tree has not had its key.

mod append;
mod layout;
mod window;

use std::collections::VecDeque;
use std::rc::Rc;
use std::task::Context;
use std::time::Duration;

use farleaf_fabric::{Sleep, Ticket};
use farleaf_pool::cluster::Lease;
use futures::FutureExt;
use rustc_hash::FxHashMap;

use self::append::Appender;
use self::layout::{HeaderWord, Layout, SLOT_BYTES, Slot, get_word, poll_tickets};
use self::window::{Entry, Window, merge_pages};
use crate::entries::Entries;
use crate::request::{Completion, Request, Response, Write};

/// Set in the tags of the requests that the ring submits to the tree.
const INTERNAL_TAG_BIT: u64 = 1 << 63;
const FOLD_TAG: u64 = u64::MAX;
/// The head advances after each load, so a full ring frees space in steps of this size.
const MAX_FOLD_ENTRIES: usize = 32 << 10;
const IDLE_POLL_INTERVAL: Duration = Duration::from_micros(200);

/// A lookup or a scan.
struct Read {
    tag: u64,
    request: Request,
    round_trips: u32,
    /// Otherwise this is the first attempt of a lookup, which reads only the tree.
    needs_window: bool,
    window_page: Option<Entries>,
    tree_response: Option<Response>,
}

/// One round trip, which reads the header and the holes that the previous header has shown.
struct Refresh {
    header: Option<Ticket>,
    slot_reads: Vec<(u64, Ticket)>,
    confirmations: Vec<Ticket>,
    /// The reads that began before `header` was posted.
    header_readers: Vec<u64>,
    /// The `header_readers` of the previous refresh.
    window_readers: Vec<u64>,
}

#[derive(Default)]
struct Drainer {
    /// The head after the load in flight.
    next_head: Option<u64>,
    head: u64,
    /// The entries that have not been submitted to the tree, in the order of their reads.
    unfolded: VecDeque<Entry>,
    idle_sleep: Option<Sleep>,
}

pub(crate) struct FaaRing {
    layout: Layout,
    appender: Appender,
    window: Window,
    refresh: Option<Refresh>,
    reads: FxHashMap<u64, Read>,
    next_read_id: u64,
    waiting_readers: Vec<u64>,
    election: Option<Ticket>,
    drainer: Option<Drainer>,
    pub(crate) pending_count: usize,
    pub(crate) tree_requests: Vec<(u64, Request)>,
    pub(crate) completions: VecDeque<Completion>,
}

impl FaaRing {
    pub(crate) fn new(lease: Rc<Lease>) -> Self {
        Self {
            layout: Layout(lease),
            appender: Appender::default(),
            window: Window::default(),
            refresh: None,
            reads: FxHashMap::default(),
            next_read_id: INTERNAL_TAG_BIT,
            waiting_readers: Vec::new(),
            election: None,
            drainer: None,
            pending_count: 0,
            tree_requests: Vec::new(),
            completions: VecDeque::new(),
        }
    }

    pub(crate) fn submit_request(&mut self, tag: u64, request: Request) {
        self.pending_count += 1;
        match &request {
            Request::Write(Write { key, value, .. }) => {
                let slot = value.as_ref().and_then(|value| Slot::from_entry(key, value));
                let slot = slot.expect("the ring takes only inserts of at most 40 bytes");
                self.appender.add_insert(tag, slot, &self.layout);
            }
            Request::Get(_) | Request::Scan { .. } => {
                self.next_read_id += 1;
                let needs_window = matches!(request, Request::Scan { .. });
                match needs_window {
                    true => self.waiting_readers.push(self.next_read_id),
                    false => self.tree_requests.push((self.next_read_id, request.clone())),
                }
                let (window_page, tree_response) = (None, None);
                let read =
                    Read { tag, request, round_trips: 0, needs_window, window_page, tree_response };
                self.reads.insert(self.next_read_id, read);
            }
            Request::Load(_) | Request::DeleteRange(_) => self.tree_requests.push((tag, request)),
        }
    }

    pub(crate) fn handle_tree_completion(&mut self, completion: Completion) {
        let id = completion.tag;
        if id & INTERNAL_TAG_BIT == 0 {
            return self.completions.push_back(completion);
        }
        if id == FOLD_TAG {
            completion.result.expect("the load of the drainer succeeds");
            let drainer = self.drainer.as_mut().expect("only the drainer folds");
            drainer.head = drainer.next_head.take().expect("a load is in flight");
            for link in self.layout.get_header_links() {
                link.write_word(self.layout.locate_word(HeaderWord::Head), drainer.head);
            }
            return;
        }
        let read = self.reads.get_mut(&id).expect("the read is pending");
        read.round_trips += completion.round_trips;
        match completion.result {
            Ok(Response::Value(None)) if !read.needs_window => {
                // The refresh reads the header in one more round trip.
                read.needs_window = true;
                self.waiting_readers.push(id);
            }
            Ok(response) if read.needs_window => {
                read.tree_response = Some(response);
                self.complete_read(id);
            }
            result if !read.needs_window => {
                self.completions.push_back(Completion { tag: read.tag, result, ..completion });
                self.reads.remove(&id);
            }
            result => panic!("a read of the tree failed: {result:?}"),
        }
    }

    /// Completes the read `id` if both the tree and the window have answered.
    fn complete_read(&mut self, id: u64) {
        if self.reads[&id].window_page.is_none() || self.reads[&id].tree_response.is_none() {
            return;
        }
        let read = self.reads.remove(&id).expect("the read is pending");
        let window = read.window_page.unwrap_or_default();
        let response = match (read.request, read.tree_response) {
            (Request::Scan { reverse, limit, .. }, Some(Response::Page { entries, is_last })) => {
                let (entries, is_last) = merge_pages((entries, is_last), &window, reverse, limit);
                Response::Page { entries, is_last }
            }
            (_, Some(Response::Value(value))) => {
                Response::Value(value.or_else(|| Some(window.iter().next()?.1.into())))
            }
            (_, response) => unreachable!("{response:?} is no response to a read"),
        };
        let round_trips = read.round_trips + 1;
        self.completions.push_back(Completion { tag: read.tag, result: Ok(response), round_trips });
    }

    pub(crate) fn advance_requests(&mut self, context: &mut Context<'_>) {
        self.appender.advance_batches(&self.layout, &mut self.completions, context);
        self.elect_drainer(context);
        let mut window_readers = Vec::new();
        let is_finished = |refresh: &mut Refresh| {
            let slot_reads = refresh.slot_reads.iter().map(|(_, ticket)| ticket);
            poll_tickets(slot_reads.chain(&refresh.header).chain(&refresh.confirmations), context)
        };
        if let Some(refresh) = self.refresh.take_if(is_finished) {
            window_readers = self.finish_refresh(refresh);
        }
        if self.refresh.is_none() {
            self.fold_window();
            self.start_refresh(window_readers, context);
        }
    }

    fn elect_drainer(&mut self, context: &mut Context<'_>) {
        if std::mem::take(&mut self.appender.needs_drainer) && self.election.is_none() {
            let address = self.layout.locate_word(HeaderWord::Drainer);
            let link = self.layout.get_header_links()[0];
            self.election = Some(link.compare_and_swap(address, 0, self.layout.0.id.0));
        }
        if let Some(ticket) = self.election.take_if(|ticket| poll_tickets([&*ticket], context))
            && get_word(&ticket, 0) == 0
        {
            let unfolded = self.window.entries.clone().into();
            self.drainer = Some(Drainer { unfolded, ..Drainer::default() });
        }
    }

    fn start_refresh(&mut self, window_readers: Vec<u64>, context: &mut Context<'_>) {
        let is_draining = self.drainer.as_mut().is_some_and(|drainer| {
            drainer.idle_sleep.take_if(|sleep| sleep.poll_unpin(context).is_ready());
            drainer.idle_sleep.is_none()
        });
        let header_readers = std::mem::take(&mut self.waiting_readers);
        if !is_draining && header_readers.is_empty() && window_readers.is_empty() {
            return;
        }
        let header = (is_draining || !header_readers.is_empty()).then(|| self.layout.read_header());
        let (mut slot_reads, mut confirmations) = (Vec::new(), Vec::new());
        if !header_readers.is_empty() {
            confirmations.push(self.layout.get_header_links()[1].ping());
        }
        if is_draining || !window_readers.is_empty() {
            let confirmations = (!window_readers.is_empty()).then_some(&mut confirmations);
            slot_reads = self.window.read_holes(&self.layout, confirmations);
        }
        if header.is_none() && slot_reads.is_empty() {
            context.waker().wake_by_ref();
        }
        self.refresh =
            Some(Refresh { header, slot_reads, confirmations, header_readers, window_readers });
    }

    /// Returns the reads that need the holes of the new header.
    fn finish_refresh(&mut self, refresh: Refresh) -> Vec<u64> {
        let entries = self.window.add_slots(&refresh.slot_reads);
        if let Some(drainer) = &mut self.drainer {
            drainer.unfolded.extend(entries);
        }
        if !refresh.window_readers.is_empty() {
            self.window.sort_entries();
        }
        // The window still starts at the head that these reads saw before they read the tree.
        for id in refresh.window_readers {
            let read = self.reads.get_mut(&id).expect("the read is pending");
            let page = read.window_page.insert(Entries::default());
            match &read.request {
                Request::Scan { range, reverse, limit } => {
                    *page = self.window.copy_page(range, *reverse, *limit);
                }
                Request::Get(key) => _ = self.window.find_value(key).map(|it| page.push(key, &it)),
                request => unreachable!("{request:?} is no read"),
            }
            self.complete_read(id);
        }
        if let Some(header) = &refresh.header {
            let [head, tail] =
                [HeaderWord::Head, HeaderWord::Tail].map(|word| get_word(header, word as usize));
            self.window.set_bounds(head, tail);
            if let Some(drainer) = self.drainer.as_mut().filter(|_| self.window.holes.is_empty()) {
                drainer.idle_sleep = Some(self.layout.0.fabric.sleep(IDLE_POLL_INTERVAL));
            }
        }
        for id in &refresh.header_readers {
            self.tree_requests.push((*id, self.reads[id].request.clone()));
        }
        refresh.header_readers
    }

    /// Starts a load of the oldest unfolded entries, unless one is in flight.
    fn fold_window(&mut self) {
        let is_ready = |it: &&mut Drainer| it.next_head.is_none() && !it.unfolded.is_empty();
        let Some(drainer) = self.drainer.as_mut().filter(is_ready) else { return };
        let count = drainer.unfolded.len().min(MAX_FOLD_ENTRIES);
        let (batch, rest) = drainer.unfolded.make_contiguous().split_at(count);
        let mut order: Vec<&Entry> = batch.iter().collect();
        order.sort_by(|left, right| left.compare_key(right));
        let mut entries = Entries::with_capacity(count, count * SLOT_BYTES);
        order.iter().for_each(|it| entries.push(it.slot.get_key(), it.slot.get_value()));
        let first_hole = self.window.holes.first().map_or(self.window.tail, |hole| hole.start);
        drainer.next_head =
            Some(rest.iter().map(|entry| entry.position).fold(first_hole, u64::min));
        drainer.unfolded.drain(..count);
        self.layout.0.fabric.count_event("ring_folded");
        self.tree_requests.push((FOLD_TAG, Request::Load(entries)));
    }
}
