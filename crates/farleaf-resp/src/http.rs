//! The HTTP endpoints `/metrics` and `/ready`.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use farleaf::admin::{self, Status};
use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Response, StatusCode};
use hyper_util::rt::TokioIo;
use tokio::net::TcpListener;
use tokio::sync::{Mutex, Semaphore};
use tokio::task::AbortHandle;

use crate::exposition::encode_metrics;
use crate::server::Shared;

const MAX_CONNECTIONS: usize = 64;
const MAX_REQUEST_BYTES: usize = 16 << 10;
/// A connection serves one request, within this time.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// Scrapes within this time share one query of the memory servers.
const STATUS_LIFETIME: Duration = Duration::from_secs(2);
const METRICS_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// The thread that serves the endpoints. Dropping it stops listening.
pub(crate) struct HttpServer {
    address: SocketAddr,
    task: AbortHandle,
    thread: Option<JoinHandle<()>>,
}

impl HttpServer {
    pub(crate) fn start(listener: std::net::TcpListener, shared: Arc<Shared>) -> io::Result<Self> {
        let address = listener.local_addr()?;
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .max_blocking_threads(1)
            .build()?;
        listener.set_nonblocking(true)?;
        let listener = runtime.block_on(async { TcpListener::from_std(listener) })?;
        let endpoints = Arc::new(Endpoints { shared, cached_status: Mutex::new(None) });
        let accepting = runtime.spawn(accept_connections(listener, endpoints));
        let task = accepting.abort_handle();
        let thread = thread::Builder::new().name("http".to_owned()).spawn(move || {
            // The task ends only by its abort.
            let _ = runtime.block_on(accepting);
            runtime.shutdown_background();
        })?;
        Ok(Self { address, task, thread: Some(thread) })
    }

    pub(crate) fn get_address(&self) -> SocketAddr {
        self.address
    }
}

impl Drop for HttpServer {
    fn drop(&mut self) {
        self.task.abort();
        self.thread.take().map(JoinHandle::join);
    }
}

async fn accept_connections(listener: TcpListener, endpoints: Arc<Endpoints>) {
    let permits = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    while let Ok(permit) = permits.clone().acquire_owned().await {
        let Ok((stream, _)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        let endpoints = endpoints.clone();
        tokio::spawn(async move {
            let service =
                service_fn(|request| endpoints.create_response(request.uri().path().to_owned()));
            let connection = http1::Builder::new()
                .keep_alive(false)
                .max_buf_size(MAX_REQUEST_BYTES)
                .serve_connection(TokioIo::new(stream), service);
            // A failure concerns only this client.
            let _ = tokio::time::timeout(CONNECTION_TIMEOUT, connection).await;
            drop(permit);
        });
    }
}

struct Endpoints {
    shared: Arc<Shared>,
    /// The time and the result of the latest query.
    cached_status: Mutex<Option<(Instant, Option<Arc<Status>>)>>,
}

impl Endpoints {
    async fn create_response(&self, path: String) -> Result<Response<String>, Infallible> {
        let is_ready = || self.shared.copy_snapshots().iter().all(|snapshot| snapshot.is_ready);
        let (status, text) = match path.as_str() {
            "/metrics" => {
                let status = self.get_pool_status().await;
                let mut response =
                    Response::new(encode_metrics(self.shared.copy_snapshots(), status));
                response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(METRICS_TYPE));
                return Ok(response);
            }
            "/ready" if is_ready() => (StatusCode::OK, "ready\n"),
            "/ready" => (StatusCode::SERVICE_UNAVAILABLE, "not ready: a worker has no lease\n"),
            _ => (StatusCode::NOT_FOUND, "the endpoints are /metrics and /ready\n"),
        };
        let mut response = Response::new(text.to_owned());
        *response.status_mut() = status;
        Ok(response)
    }

    /// Returns `None` if the pool does not answer.
    async fn get_pool_status(&self) -> Option<Arc<Status>> {
        let mut cached = self.cached_status.lock().await;
        if cached.as_ref().is_none_or(|(queried_at, _)| queried_at.elapsed() > STATUS_LIFETIME) {
            let options = self.shared.options.client.clone();
            let result = tokio::task::spawn_blocking(move || admin::get_status(&options)).await;
            *cached = Some((Instant::now(), result.ok()?.ok().map(Arc::new)));
        }
        cached.as_ref()?.1.clone()
    }
}
