//! The proof that a member was still in the pool when it served a read.
//!
//! An evicted member may still answer. So a read also needs a *witness*, which is any other member that shares a
//! shard with that member, to accept a frame that left after the read began. The first to answer counts.
//!
//! If both have accepted a frame, no later epoch has had a session. Such a session needs all of its members in
//! its epoch, so both would have been evicted before either left this one. They are in different failure domains,
//! so that takes two evictions, and the second would have discarded the only copy of their shard.
//! Only a forced recovery does that, and it waits for this session to end.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::task::Context;

use farleaf_fabric::{Fabric, Link, SeededBug};
use farleaf_membership::Lease;

/// The witnesses of one member.
pub(crate) struct Witnesses {
    fabric: Rc<Fabric>,
    links: Vec<Rc<Link>>,
    /// The witness that has answered last, as an index of `links`. It gets a frame for each read.
    preferred_index: Cell<usize>,
    /// Some witness has accepted the frame with this number.
    accepted_number: Cell<u64>,
}

/// The moment at which a read began, as the number of the last frame that had left.
#[derive(Clone, Copy)]
pub struct ReadStart(u64);

impl ReadStart {
    /// Returns whether no frame has left since, so that it is also the start of a read that begins now.
    #[inline(always)]
    pub(crate) fn is_current(self, fabric: &Fabric) -> bool {
        self.0 == fabric.get_last_frame_number()
    }
}

/// Completes when a witness has accepted a frame that left after `start`.
#[derive(Clone)]
pub(crate) struct Confirmation {
    witnesses: Rc<Witnesses>,
    pub(crate) start: ReadStart,
}

impl Witnesses {
    /// Returns the witnesses of each member. One that has the only copy of each of its shards is never
    /// evicted, and is its own witness.
    pub(crate) fn list_by_member(lease: &Lease) -> Vec<Rc<Self>> {
        let Lease { fabric, links, configuration, .. } = lease;
        let mut partners = vec![BTreeSet::new(); links.len()];
        for shard in configuration.shards.iter().filter(|shard| shard.has_backup()) {
            let [primary, backup] = [shard.primary, shard.backup].map(|it| usize::from(it.member));
            partners[primary].insert(backup);
            partners[backup].insert(primary);
        }
        let create_witnesses = |(member, mut partners): (usize, BTreeSet<usize>)| {
            if partners.is_empty() || fabric.has_bug(SeededBug("witness-is-source")) {
                partners = BTreeSet::from([member]);
            }
            Rc::new(Self {
                fabric: fabric.clone(),
                preferred_index: Cell::new((lease.id.0 % partners.len() as u64) as usize),
                links: partners.into_iter().map(|partner| links[partner].clone()).collect(),
                accepted_number: Cell::new(0),
            })
        };
        partners.into_iter().enumerate().map(create_witnesses).collect()
    }

    /// Ensures that a witness gets another frame. Under load that frame is sent anyway.
    #[inline(always)]
    pub(crate) fn start_read(&self) -> ReadStart {
        self.links[self.preferred_index.get()].request_frame();
        ReadStart(self.fabric.get_last_frame_number())
    }

    /// `start` is a result of [`Witnesses::start_read`].
    #[inline(always)]
    pub(crate) fn create_confirmation(self: &Rc<Self>, start: ReadStart) -> Confirmation {
        Confirmation { witnesses: self.clone(), start }
    }

    /// Returns the confirmation of a read that begins now.
    #[inline(always)]
    pub(crate) fn request_confirmation(self: &Rc<Self>) -> Confirmation {
        self.create_confirmation(self.start_read())
    }

    #[inline(never)]
    fn poll_witnesses(&self, frame_number: u64, context: &mut Context<'_>) -> bool {
        let numbers = self.links.iter().map(|link| link.get_accepted_frame_number()).enumerate();
        let (index, number) = numbers.max_by_key(|it| it.1).expect("each member has a witness");
        if number > self.accepted_number.replace(number) && number > frame_number {
            self.preferred_index.set(index);
        }
        if number <= frame_number {
            self.fabric.wake_at_next_reply(context);
        }
        number > frame_number
    }
}

impl Confirmation {
    /// Returns whether it is complete. Otherwise the waker of `context` is woken when that may have changed.
    #[inline]
    pub(crate) fn poll_completion(&self, context: &mut Context<'_>) -> bool {
        self.witnesses.accepted_number.get() > self.start.0
            || self.witnesses.poll_witnesses(self.start.0, context)
    }
}
