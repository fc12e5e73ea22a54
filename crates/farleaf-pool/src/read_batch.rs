//! Short reads of one member that wait for its next frame. They are adjacent in that frame, and share one [`PendingRead`].

use farleaf_fabric::{ReadList, SeededBug};

use crate::layout::NodeId;
use crate::mailbox::FrameTrigger;
use crate::session::{PendingRead, Session};
use crate::shared_reads::MIN_SHARED_BYTES;
use crate::witnesses::ReadStart;

/// A batch with results of this size is posted at once, so that its link knows the size of the frame.
const MAX_BATCH_BYTES: usize = 16 << 10;

/// The reads of one member that have not been posted.
pub struct ReadBatch {
    member: usize,
    reads: ReadList,
    /// That of the last read.
    start: Option<ReadStart>,
    trigger: FrameTrigger,
}

impl ReadBatch {
    /// Creates an empty batch for the member at index `member`.
    pub fn new(session: &Session, member: usize) -> Self {
        let reads = session.get_member_link(member).create_read_list();
        Self { member, reads, start: None, trigger: FrameTrigger::default() }
    }

    /// Adds a read as [`Session::read`] would post it, and returns its offset in the result and its start. Returns `None`
    /// unless it is a short read of the primary of `node` on this member that needs only a confirmation.
    #[inline(always)]
    pub fn push_read(
        &mut self,
        session: &Session,
        node: NodeId,
        (offset, length): (usize, usize),
    ) -> Option<(usize, ReadStart)> {
        let primary = session.get_shard(node).primary;
        let is_plain = usize::from(primary.member) == self.member
            && length < MIN_SHARED_BYTES
            && !session.avoidance.is_member_slow(self.member)
            && !session.has_former_source(node);
        let address = is_plain.then(|| session.locate_image(primary, node, offset))?;
        let is_reused = session.fabric.has_bug(SeededBug("reuse-earlier-confirmation"));
        let start = match self.start {
            Some(start) if start.is_current(&session.fabric) || is_reused => start,
            _ => *self.start.insert(session.witnesses[self.member].start_read()),
        };
        Some((self.reads.push_read(address, length), start))
    }

    /// Returns whether to post the batch now, because its frame is about to leave or it is large.
    #[inline]
    pub fn is_due(&self, session: &Session) -> bool {
        let link = session.get_member_link(self.member);
        self.start.is_some()
            && (self.trigger.check_due(link) || link.get_unsent_count() > 1 || self.is_full())
    }

    /// Returns whether the batch must be posted before it takes another read.
    #[inline]
    pub fn is_full(&self) -> bool {
        self.reads.get_result_length() >= MAX_BATCH_BYTES
    }

    /// Posts and removes the reads, if there are any.
    pub fn post_reads(&mut self, session: &Session) -> Option<PendingRead> {
        let confirmation = session.witnesses[self.member].create_confirmation(self.start.take()?);
        let data = session.get_member_link(self.member).post_reads(&mut self.reads);
        Some(PendingRead { data, confirmation, backup_read: None, mark_check: None })
    }
}

/// Spares a queue of reads of one member the poll of its first read, which touches several cache lines, for as long
/// as that read cannot have a reply.
#[derive(Default)]
pub struct ReplyGate(Option<u64>);

impl ReplyGate {
    /// Returns whether `member` has not replied since [`ReplyGate::close_if_unanswered`].
    #[inline]
    pub fn is_closed(&self, session: &Session, member: usize) -> bool {
        self.0.is_some_and(|it| it == session.get_member_link(member).get_accepted_frame_number())
    }

    /// Closes the gate if `read`, which has just been polled, needs a further reply of `member`.
    #[inline]
    pub fn close_if_unanswered(&mut self, session: &Session, member: usize, read: &PendingRead) {
        let is_unanswered = read.backup_read.is_none() && !read.has_reply();
        self.0 = is_unanswered.then(|| session.get_member_link(member).get_accepted_frame_number());
    }
}
