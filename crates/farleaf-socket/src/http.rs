//! The HTTP endpoints `/metrics` and `/ready`.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::JoinHandle;
use std::time::Duration;

use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Response, StatusCode};
use hyper_util::rt::TokioIo;
use tokio::net::TcpListener;
use tokio::sync::Notify;
use tokio::task::AbortHandle;

use crate::threads::start_thread;

/// A further connection closes the oldest that does not wait for the server, so that idle ones cannot delay a
/// readiness probe.
const MAX_CONNECTIONS: usize = 64;
/// No connection is accepted while this many wait for the server, so that a new one has time to send its request.
const MAX_WAITING_CONNECTIONS: usize = MAX_CONNECTIONS / 2;
const MAX_REQUEST_BYTES: usize = 16 << 10;
/// A connection serves one request, within this time.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
const METRICS_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// The content of the endpoints of one server.
pub trait Endpoints: Send + Sync + 'static {
    /// Returns the body of `/metrics`, in the OpenMetrics text format.
    fn encode_metrics(&self) -> impl Future<Output = String> + Send;

    /// Returns the reason if `/ready` is to answer with status 503.
    fn check_readiness(&self) -> Result<(), &'static str>;
}

/// The thread that serves the endpoints. Dropping it stops listening.
pub struct HttpServer {
    address: SocketAddr,
    task: AbortHandle,
    thread: Option<JoinHandle<()>>,
}

impl HttpServer {
    /// Starts the thread.
    pub fn start(listener: std::net::TcpListener, endpoints: impl Endpoints) -> io::Result<Self> {
        let address = listener.local_addr()?;
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .max_blocking_threads(1)
            .build()?;
        listener.set_nonblocking(true)?;
        defer_accepts(&listener)?;
        let listener = runtime.block_on(async { TcpListener::from_std(listener) })?;
        let accepting = runtime.spawn(accept_connections(listener, Arc::new(endpoints)));
        let task = accepting.abort_handle();
        let thread = start_thread("http", move || {
            // The task ends only by its abort.
            let _ = runtime.block_on(accepting);
            runtime.shutdown_background();
        })?;
        Ok(Self { address, task, thread: Some(thread) })
    }

    /// Returns the address that it listens on.
    pub fn get_address(&self) -> SocketAddr {
        self.address
    }
}

impl Drop for HttpServer {
    fn drop(&mut self) {
        self.task.abort();
        self.thread.take().map(JoinHandle::join);
    }
}

/// Makes the kernel keep each connection until its first bytes arrive, or for about [`CONNECTION_TIMEOUT`]. Later
/// connections could otherwise close one whose request is on its way.
#[expect(unsafe_code, reason = "neither socket2 nor rustix has TCP_DEFER_ACCEPT")]
fn defer_accepts(listener: &std::net::TcpListener) -> io::Result<()> {
    let (descriptor, seconds) = (listener.as_raw_fd(), CONNECTION_TIMEOUT.as_secs() as libc::c_int);
    let (value, length) = ((&raw const seconds).cast(), size_of_val(&seconds) as libc::socklen_t);
    // SAFETY: the kernel reads `length` bytes from `seconds`.
    let result = unsafe {
        libc::setsockopt(descriptor, libc::IPPROTO_TCP, libc::TCP_DEFER_ACCEPT, value, length)
    };
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}

/// The task of one connection.
struct ConnectionTask {
    handle: AbortHandle,
    /// Whether its request has arrived, and the response is being created.
    is_waiting: Arc<AtomicBool>,
}

impl ConnectionTask {
    fn is_waiting(&self) -> bool {
        self.is_waiting.load(Relaxed)
    }
}

/// Sets the flag of a [`ConnectionTask`] until it is dropped, and then wakes the accept loop.
struct WaitGuard<'a>(&'a AtomicBool, &'a Notify);

impl<'a> WaitGuard<'a> {
    fn new(is_waiting: &'a AtomicBool, wait_ended: &'a Notify) -> Self {
        is_waiting.store(true, Relaxed);
        Self(is_waiting, wait_ended)
    }
}

impl Drop for WaitGuard<'_> {
    fn drop(&mut self) {
        self.0.store(false, Relaxed);
        self.1.notify_one();
    }
}

async fn accept_connections(listener: TcpListener, endpoints: Arc<impl Endpoints>) {
    let (mut tasks, wait_ended) = (VecDeque::<ConnectionTask>::new(), Arc::new(Notify::new()));
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        while tasks.iter().filter(|task| task.is_waiting()).count() >= MAX_WAITING_CONNECTIONS {
            wait_ended.notified().await;
        }
        tasks.retain(|task| !task.handle.is_finished());
        if tasks.len() == MAX_CONNECTIONS
            && let Some(index) = tasks.iter().position(|task| !task.is_waiting())
            && let Some(oldest) = tasks.remove(index)
        {
            oldest.handle.abort();
        }
        let is_waiting = Arc::new(AtomicBool::new(false));
        let (endpoints, task_flag, wait_ended) =
            (endpoints.clone(), is_waiting.clone(), wait_ended.clone());
        let task = tokio::spawn(async move {
            let service = service_fn(|request| {
                let guard = WaitGuard::new(&task_flag, &wait_ended);
                let response = create_response(&*endpoints, request.uri().path().to_owned());
                async move {
                    let _guard = guard;
                    response.await
                }
            });
            let connection = http1::Builder::new()
                .keep_alive(false)
                .max_buf_size(MAX_REQUEST_BYTES)
                .serve_connection(TokioIo::new(stream), service);
            // A failure concerns only this client.
            let _ = tokio::time::timeout(CONNECTION_TIMEOUT, connection).await;
        });
        tasks.push_back(ConnectionTask { handle: task.abort_handle(), is_waiting });
        // A request that has already arrived is read before later connections can close its own.
        tokio::task::yield_now().await;
    }
}

async fn create_response(
    endpoints: &impl Endpoints,
    path: String,
) -> Result<Response<String>, Infallible> {
    let (status, text) = match path.as_str() {
        "/metrics" => {
            let mut response = Response::new(endpoints.encode_metrics().await);
            response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(METRICS_TYPE));
            return Ok(response);
        }
        "/ready" => match endpoints.check_readiness() {
            Ok(()) => (StatusCode::OK, "ready\n".to_owned()),
            Err(reason) => (StatusCode::SERVICE_UNAVAILABLE, format!("not ready: {reason}\n")),
        },
        _ => (StatusCode::NOT_FOUND, "the endpoints are /metrics and /ready\n".to_owned()),
    };
    let mut response = Response::new(text);
    *response.status_mut() = status;
    Ok(response)
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::TcpStream;
    use std::sync::mpsc::{Sender, channel};

    use tokio::sync::Semaphore;

    use super::*;

    const REQUEST: &[u8] = b"GET /metrics HTTP/1.1\r\nHost: localhost\r\n\r\n";

    /// Reports each scrape to `started`, and answers it when `permits` has one.
    struct BlockedEndpoints {
        started: Sender<()>,
        permits: Arc<Semaphore>,
    }

    impl Endpoints for BlockedEndpoints {
        async fn encode_metrics(&self) -> String {
            self.started.send(()).unwrap();
            drop(self.permits.acquire().await);
            String::new()
        }

        fn check_readiness(&self) -> Result<(), &'static str> {
            Ok(())
        }
    }

    #[test]
    fn further_connections_close_no_scrape_before_its_request_or_its_response() {
        let ((started, start_receiver), permits) = (channel(), Arc::new(Semaphore::new(0)));
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let endpoints = BlockedEndpoints { started, permits: permits.clone() };
        let server = HttpServer::start(listener, endpoints).unwrap();
        let connect = || TcpStream::connect(server.get_address()).unwrap();
        let send_bytes = |mut stream: TcpStream, bytes: &[u8]| {
            stream.write_all(bytes).unwrap();
            stream
        };
        let (start_scrape, late_stream) = (|| send_bytes(connect(), REQUEST), connect());
        let mut scrapes = vec![start_scrape()];
        start_receiver.recv().unwrap();
        let mut idle_streams = [0; MAX_CONNECTIONS + 1].map(|_| send_bytes(connect(), b"G"));
        // The limit has been reached once the oldest of those is closed.
        assert_eq!(idle_streams[0].read(&mut [0]).unwrap_or(0), 0);
        for _ in 1..MAX_WAITING_CONNECTIONS {
            scrapes.push(start_scrape());
            start_receiver.recv().unwrap();
        }
        // These wait in the backlog of the listener.
        scrapes.extend([0; 8].map(|_| start_scrape()));
        scrapes.push(send_bytes(late_stream, REQUEST));
        permits.add_permits(1);
        for (index, mut stream) in scrapes.into_iter().enumerate() {
            let mut response = String::new();
            stream.read_to_string(&mut response).unwrap();
            assert!(response.starts_with("HTTP/1.1 200"), "scrape {index}: {response:?}");
        }
    }
}
