//! The thread that accepts connections, bounds their number and spreads them over event loops.

use std::io;
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::JoinHandle;
use std::time::Duration;

use farleaf_tls::TlsAcceptor;
use mio::{Interest, Registry, Token};
use socket2::SockRef;

use crate::activity::read_backlog_length;
use crate::refusal::Refuser;
use crate::socket::Socket;
use crate::threads::start_thread;

/// The pause after a failed `accept`, which usually means that no file descriptor is free.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

#[derive(Default)]
struct InboxState {
    connection_count: AtomicUsize,
    /// The sockets that were sent and not popped.
    queued_count: AtomicUsize,
    is_closed: AtomicBool,
}

/// Counts one connection of an event loop until it is dropped.
pub(crate) struct Permit(Arc<InboxState>);

impl Drop for Permit {
    fn drop(&mut self) {
        self.0.connection_count.fetch_sub(1, Relaxed);
    }
}

/// The new connections of one event loop. `max_connections` of the [`Acceptor`] bounds them.
pub struct Inbox {
    receiver: Receiver<Socket>,
    state: Arc<InboxState>,
}

impl Inbox {
    /// Returns the next new connection.
    pub fn pop_socket(&self) -> Option<Socket> {
        let socket = self.receiver.try_recv().ok()?;
        self.state.queued_count.fetch_sub(1, Relaxed);
        Some(socket)
    }

    /// Returns whether the [`InboxSender`] was dropped and all its sockets were popped, which tells the
    /// event loop to stop.
    pub fn is_closed(&self) -> bool {
        self.state.is_closed.load(Acquire) && self.state.queued_count.load(Relaxed) == 0
    }
}

/// The acceptor's end of an [`Inbox`].
pub struct InboxSender {
    sender: Sender<Socket>,
    state: Arc<InboxState>,
    wake: Box<dyn Fn() + Send>,
}

impl InboxSender {
    fn get_connection_count(&self) -> usize {
        self.state.connection_count.load(Relaxed)
    }

    fn send_stream(&self, stream: TcpStream) -> io::Result<()> {
        self.state.connection_count.fetch_add(1, Relaxed);
        let socket = Socket::new(stream, Permit(self.state.clone()))?;
        self.state.queued_count.fetch_add(1, Relaxed);
        self.sender.send(socket).map_err(|_| io::Error::other("the event loop has stopped"))?;
        (self.wake)();
        Ok(())
    }
}

impl Drop for InboxSender {
    fn drop(&mut self) {
        self.state.is_closed.store(true, Release);
        (self.wake)();
    }
}

/// Creates an inbox. `wake` is called after each new connection, and when the inbox closes.
pub fn create_inbox(wake: impl Fn() + Send + 'static) -> (InboxSender, Inbox) {
    let (sender, receiver) = channel();
    let state = Arc::<InboxState>::default();
    (InboxSender { sender, state: state.clone(), wake: Box::new(wake) }, Inbox { receiver, state })
}

/// A running accept loop. Dropping it stops listening and closes every inbox.
pub struct Acceptor {
    listener: Arc<TcpListener>,
    thread: Option<JoinHandle<()>>,
}

impl Acceptor {
    /// Starts the thread. A connection beyond `max_connections` is sent `refusal` and closed.
    pub fn start(
        listener: TcpListener,
        inboxes: Vec<InboxSender>,
        max_connections: usize,
        refusal: &'static [u8],
    ) -> io::Result<Self> {
        Self::start_with_tls(listener, inboxes, max_connections, refusal, None)
    }

    /// As [`Acceptor::start`]. With `tls`, the `refusal` follows a handshake and is encrypted.
    pub fn start_with_tls(
        listener: TcpListener,
        inboxes: Vec<InboxSender>,
        max_connections: usize,
        refusal: &'static [u8],
        tls: Option<TlsAcceptor>,
    ) -> io::Result<Self> {
        let (listener, refuser) = (Arc::new(listener), Refuser::start(refusal, tls)?);
        let thread_listener = listener.clone();
        let thread = start_thread("acceptor", move || {
            accept_connections(&thread_listener, &inboxes, max_connections, &refuser);
        })?;
        Ok(Self { listener, thread: Some(thread) })
    }
}

impl Drop for Acceptor {
    fn drop(&mut self) {
        // On Linux this ends a blocked `accept` with EINVAL.
        if SockRef::from(&*self.listener).shutdown(std::net::Shutdown::Both).is_ok()
            && let Some(thread) = self.thread.take()
        {
            let _ = thread.join();
        }
    }
}

fn accept_connections(
    listener: &TcpListener,
    inboxes: &[InboxSender],
    max_connections: usize,
    refuser: &Refuser,
) {
    loop {
        let stream = match listener.accept() {
            Ok((stream, _)) => stream,
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => return,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                std::thread::sleep(ACCEPT_RETRY_DELAY);
                continue;
            }
        };
        let total: usize = inboxes.iter().map(InboxSender::get_connection_count).sum();
        let result = match inboxes.iter().min_by_key(|inbox| inbox.get_connection_count()) {
            Some(inbox) if total < max_connections => inbox.send_stream(stream),
            _ => {
                tracing::warn!(max_connections, "refused a connection at the limit");
                refuser.refuse_stream(stream)
            }
        };
        if let Err(error) = result {
            tracing::debug!(%error, "dropped a new connection");
        }
    }
}

/// A non-blocking listener that counts its connections, for a loop that bounds them itself. Dropping it stops listening.
pub struct PolledListener {
    listener: mio::net::TcpListener,
    state: Arc<InboxState>,
}

impl PolledListener {
    /// Registers `listener`. Its events are edge-triggered.
    pub fn new(listener: TcpListener, registry: &Registry, token: Token) -> io::Result<Self> {
        listener.set_nonblocking(true)?;
        let mut listener = mio::net::TcpListener::from_std(listener);
        registry.register(&mut listener, token, Interest::READABLE)?;
        Ok(Self { listener, state: Arc::default() })
    }

    /// Returns the next connection of the backlog, or `None` if that connection has already failed. An empty
    /// backlog is the error [`io::ErrorKind::WouldBlock`].
    pub fn accept_socket(&self) -> io::Result<Option<Socket>> {
        let (stream, _) = match self.listener.accept() {
            // Without a free file descriptor, `accept` fails before it looks at the backlog.
            Err(error)
                if error.kind() != io::ErrorKind::WouldBlock
                    && read_backlog_length(&self.listener)? == 0 =>
            {
                return Err(io::ErrorKind::WouldBlock.into());
            }
            result => result?,
        };
        self.state.connection_count.fetch_add(1, Relaxed);
        Ok(Socket::new(stream.into(), Permit(self.state.clone())).ok())
    }

    /// Returns the number of accepted sockets that were not dropped.
    pub fn get_connection_count(&self) -> usize {
        self.state.connection_count.load(Relaxed)
    }
}

impl Drop for PolledListener {
    fn drop(&mut self) {
        // A child process has a copy of the descriptor between `fork` and `exec`, which would keep the port open.
        let _ = SockRef::from(&self.listener).shutdown(std::net::Shutdown::Both);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// An event loop that started its shutdown here would serve that socket as if it had not.
    #[test]
    fn an_inbox_is_not_closed_while_it_has_a_socket_that_arrived_after_the_last_pop() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (sender, inbox) = create_inbox(|| {});
        assert!(inbox.pop_socket().is_none());
        sender.send_stream(TcpStream::connect(listener.local_addr().unwrap()).unwrap()).unwrap();
        drop(sender);
        assert!(!inbox.is_closed());
        assert!(inbox.pop_socket().is_some());
        assert!(inbox.is_closed());
    }
}
