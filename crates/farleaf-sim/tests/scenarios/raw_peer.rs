//! A lease with a mailbox and without a tree, which sends and answers any bytes.

use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::{Fabric, TaskSet};
use farleaf_membership::{Joiner, Supervisor};
use farleaf_pool::{Inbox, Outbox, Session};
use futures::FutureExt;

const POLL_INTERVAL: Duration = Duration::from_millis(1);

pub struct RawPeer {
    pub session: Rc<Session>,
    pub inbox: Rc<Inbox>,
    pub outbox: Rc<Outbox>,
}

impl RawPeer {
    /// Joins the pool at `addresses` and runs `program`. The mailbox is flushed as a worker does it.
    pub async fn run_program<T>(
        fabric: Rc<Fabric>,
        addresses: Vec<String>,
        program: impl AsyncFnOnce(&Self) -> T,
    ) -> T {
        let joiner = Rc::new(Joiner::new(fabric.clone(), addresses));
        let lease = farleaf_pool::join_pool(&joiner).await;
        let (supervisor, mut tasks) =
            (Supervisor::new(joiner, lease.clone()), TaskSet::new(fabric));
        let session = Session::start(lease, supervisor.clone(), tasks.get_spawner());
        session.spawner.spawn(supervisor.run().map(|end| panic!("the session has ended: {end}")));
        let (inbox, outbox) = (Inbox::start(session.clone()), Outbox::start(session.clone()));
        let peer = Self { session, inbox, outbox };
        let mut program = pin!(program(&peer));
        poll_fn(|context| {
            let output = program.as_mut().poll(context);
            tasks.poll_tasks(context);
            peer.inbox.flush();
            peer.outbox.flush(context);
            output
        })
        .await
    }

    /// Answers all bytes that arrive with the result of `create_answer` for them.
    pub async fn answer_requests(&self, mut create_answer: impl FnMut(&[u8]) -> Vec<u8>) {
        loop {
            self.session.fabric.sleep(POLL_INTERVAL).await;
            let consume = |slot, lease, bytes: &[u8]| {
                self.inbox.send_answer(slot, lease, |stream| stream.extend(create_answer(bytes)));
                bytes.len()
            };
            self.inbox.poll_doorbells(consume).await;
        }
    }

    /// Returns the next `length` bytes of answers, or more. One peer must owe them.
    pub async fn receive_answers(&self, length: usize) -> Vec<u8> {
        let mut answers = Vec::new();
        while answers.len() < length {
            self.session.fabric.sleep(POLL_INTERVAL).await;
            self.outbox.receive_answers(|_, bytes| {
                answers.extend_from_slice(bytes);
                (bytes.len(), length.saturating_sub(answers.len()) as u64)
            });
        }
        answers
    }
}
