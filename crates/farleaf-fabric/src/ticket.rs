//! The result of a posted verb.
//!
//! The position of a result in the reply is known when its verb is posted, so a verb needs no
//! completion record of its own. A [`Ticket`] is a frame and a byte range.

use std::cell::{OnceCell, RefCell};
use std::ops::Deref;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use crate::link::{LinkError, LinkShared};
use crate::wire::ReplyHeader;

/// The state that the tickets of one frame share.
pub(crate) struct Frame {
    shared: Rc<LinkShared>,
    reply: OnceCell<Result<Vec<u8>, LinkError>>,
    waiters: RefCell<Vec<Waker>>,
}

impl Frame {
    pub(crate) fn new(shared: Rc<LinkShared>) -> Rc<Self> {
        Rc::new(Self { shared, reply: OnceCell::new(), waiters: RefCell::default() })
    }

    pub(crate) fn complete(&self, reply: Result<Vec<u8>, LinkError>) {
        self.reply.get_or_init(|| reply);
        self.waiters.take().into_iter().for_each(Waker::wake);
    }
}

impl Drop for Frame {
    fn drop(&mut self) {
        if let Some(Ok(reply)) = self.reply.take() {
            self.shared.reply_buffers.return_buffer(reply);
        }
    }
}

/// The future result of a posted verb. Dropping it does not cancel the verb.
#[derive(Clone)]
pub struct Ticket {
    frame: Rc<Frame>,
    /// The start of the result in the low half and its length in the high half. A ticket of two words is
    /// passed in registers, and its copy does not stall on two smaller stores.
    range: u64,
}

impl Ticket {
    /// The result ends with the reply if `length` exceeds that.
    #[inline(always)]
    pub(crate) fn new(frame: Rc<Frame>, start: usize, length: usize) -> Self {
        Self { frame, range: (length as u64) << 32 | start as u64 }
    }

    #[inline(always)]
    fn get_start(&self) -> usize {
        self.range as u32 as usize
    }

    /// Returns a ticket for `length` bytes at `offset` of the result of this `READ`.
    #[inline]
    pub fn slice_result(&self, offset: usize, length: usize) -> Self {
        Self::new(self.frame.clone(), self.get_start() + offset, length)
    }

    /// Returns the result if its frame has succeeded.
    #[inline]
    pub fn get_data(&self) -> Option<&[u8]> {
        let reply = self.frame.reply.get()?.as_ref().ok()?;
        let rest = &reply[ReplyHeader::BYTES + self.get_start()..];
        Some(&rest[..rest.len().min((self.range >> 32) as usize)])
    }

    /// Returns whether the frame has succeeded or failed. If not, the waker of `context` is woken
    /// when it does.
    #[inline]
    pub fn poll_completion(&self, context: &mut Context<'_>) -> bool {
        if self.frame.reply.get().is_some() {
            return true;
        }
        let mut waiters = self.frame.waiters.borrow_mut();
        if !waiters.last().is_some_and(|waiter| waiter.will_wake(context.waker())) {
            waiters.push(context.waker().clone());
        }
        false
    }
}

impl Future for Ticket {
    type Output = Result<ReplyData, LinkError>;

    #[inline]
    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        self.poll_completion(context);
        match self.frame.reply.get() {
            None => Poll::Pending,
            Some(Ok(_)) => Poll::Ready(Ok(ReplyData(self.clone()))),
            Some(Err(error)) => Poll::Ready(Err(error.clone())),
        }
    }
}

/// The result of a verb. It keeps the whole reply frame in memory.
#[derive(Clone)]
pub struct ReplyData(Ticket);

impl ReplyData {
    /// Returns the word at `index`.
    #[inline]
    pub fn get_word(&self, index: usize) -> u64 {
        u64::from_le_bytes(self.as_chunks().0[index])
    }
}

impl Deref for ReplyData {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        self.0.get_data().expect("ReplyData is created from a successful frame only")
    }
}
