//! The HTTP endpoints `/metrics` and `/ready`.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Response, StatusCode};
use hyper_util::rt::TokioIo;
use tokio::net::TcpListener;
use tokio::task::AbortHandle;

use crate::threads::start_thread;

/// A further connection closes the oldest, so that idle ones cannot delay a readiness probe.
const MAX_CONNECTIONS: usize = 64;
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

async fn accept_connections(listener: TcpListener, endpoints: Arc<impl Endpoints>) {
    let mut tasks = VecDeque::<AbortHandle>::new();
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        tasks.retain(|task| !task.is_finished());
        if tasks.len() == MAX_CONNECTIONS
            && let Some(oldest) = tasks.pop_front()
        {
            oldest.abort();
        }
        let endpoints = endpoints.clone();
        let task = tokio::spawn(async move {
            let service =
                service_fn(|request| create_response(&*endpoints, request.uri().path().to_owned()));
            let connection = http1::Builder::new()
                .keep_alive(false)
                .max_buf_size(MAX_REQUEST_BYTES)
                .serve_connection(TokioIo::new(stream), service);
            // A failure concerns only this client.
            let _ = tokio::time::timeout(CONNECTION_TIMEOUT, connection).await;
        });
        tasks.push_back(task.abort_handle());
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
