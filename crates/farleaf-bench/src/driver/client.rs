//! The async `Client`: every operation crosses to a worker thread and back.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};
use std::time::Duration;

use anyhow::Result;
use farleaf::{Client, Completion, Options, Request};
use futures::executor::block_on;
use futures::future::LocalBoxFuture;
use futures::stream::{FuturesUnordered, StreamExt};

use super::Driver;
use super::library::list_counters;
use crate::record::Counters;

struct ThreadWaker(Thread);

impl Wake for ThreadWaker {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

pub(super) struct ClientDriver {
    client: Client,
    waker: Waker,
    running: FuturesUnordered<LocalBoxFuture<'static, Completion>>,
    completions: VecDeque<Completion>,
}

impl ClientDriver {
    pub(super) fn connect(options: &Options) -> Result<Self> {
        Ok(Self {
            client: block_on(Client::connect(options))?,
            waker: Arc::new(ThreadWaker(thread::current())).into(),
            running: FuturesUnordered::new(),
            completions: VecDeque::new(),
        })
    }

    fn collect_completions(&mut self) {
        let mut context = Context::from_waker(&self.waker);
        while let Poll::Ready(Some(completion)) = self.running.poll_next_unpin(&mut context) {
            self.completions.push_back(completion);
        }
    }
}

impl Driver for ClientDriver {
    fn submit(&mut self, tag: u64, request: Request) {
        let client = self.client.clone();
        self.running.push(Box::pin(async move {
            Completion { tag, result: client.execute(request).await, round_trips: 0 }
        }));
    }

    fn poll(&mut self, timeout: Duration) -> Result<()> {
        self.collect_completions();
        if self.completions.is_empty() {
            thread::park_timeout(timeout);
            self.collect_completions();
        }
        Ok(())
    }

    fn pop_completion(&mut self) -> Option<Completion> {
        self.completions.pop_front()
    }

    fn get_counters(&self) -> Counters {
        block_on(self.client.get_metrics()).iter().flatten().flat_map(list_counters).collect()
    }

    fn close(self: Box<Self>) {
        block_on(self.client.close());
    }
}
