//! Control calls, and connections that have no lease yet.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::control::{Answer, Call, LeaseTable, LogPosition, Refusal, ServerInfo};
use farleaf_fabric::{Epoch, Fabric, FormatLevel, Incarnation, LeaseId, Link};
use futures::FutureExt;

use super::error::JoinError;
use super::starts::Starts;

const MIN_REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// The bits of a lease id that come from the id of its process. The high bits order the turns of
/// recoverers and the low bits choose members, so both stay random.
const PROCESS_TAG_MASK: u64 = 0xf_ffff << 20;
/// The bits of a lease id that tell the fabrics of one process apart.
const THREAD_TAG_MASK: u64 = 0xff << 40;
const WORKER_TAG_MASK: u64 = PROCESS_TAG_MASK | THREAD_TAG_MASK;

/// Posts `call` at once, and returns its answer.
pub(super) fn send_call(
    link: &Rc<Link>,
    call: &Call,
) -> impl Future<Output = Result<Answer, JoinError>> + use<> {
    let (link, answer) = (link.clone(), link.call(call));
    async move {
        match answer.await.map_err(|error| JoinError::from_link_error(&link, error))? {
            Answer::Refused(refusal) => Err(match refusal {
                Refusal::NoFreeSlot => JoinError::NoFreeSlot { address: link.get_address().into() },
                Refusal::WrongIncarnation => JoinError::Restarted {
                    address: link.get_address().into(),
                    has_old_image: false,
                },
                _ => JoinError::Reconfiguring,
            }),
            answer => Ok(answer),
        }
    }
}

fn reject_answer(link: &Link) -> JoinError {
    let reason = "the answer does not match the call".to_owned();
    JoinError::Unreachable { address: link.get_address().to_owned(), reason }
}

pub(super) async fn describe_server(link: &Rc<Link>) -> Result<(ServerInfo, Starts), JoinError> {
    match send_call(link, &Call::Describe).await? {
        Answer::Server(info, starts) if !starts.is_empty() => {
            Ok((info, Starts::new(info.incarnation, &starts)))
        }
        _ => Err(reject_answer(link)),
    }
}

pub(super) async fn list_leases(link: &Rc<Link>) -> Result<LeaseTable, JoinError> {
    link.list_leases().await.map_err(|error| JoinError::from_link_error(link, error))
}

pub(super) async fn list_log_positions(link: &Rc<Link>) -> Result<Vec<LogPosition>, JoinError> {
    match send_call(link, &Call::ListLogPositions).await? {
        Answer::LogPositions(positions) => Ok(positions),
        _ => Err(reject_answer(link)),
    }
}

pub(super) fn count_live_leases(table: &LeaseTable) -> usize {
    table.leases.iter().filter(|lease| lease.ended_for_ms.is_none()).count()
}

pub(super) async fn raise_epoch(
    link: &Rc<Link>,
    incarnation: Incarnation,
    epoch: Epoch,
) -> Result<(), JoinError> {
    send_call(link, &Call::RaiseEpoch { incarnation, epoch }).await.map(drop)
}

/// Posts the calls that end `lease` and free its slot. The lease must have taken no node lock,
/// since nobody recovers it afterwards. Yields whether the server has answered.
pub(super) fn release_lease(link: &Rc<Link>, lease: LeaseId) -> impl Future<Output = bool> + use<> {
    drop(link.call(&Call::Revoke { lease }));
    link.call(&Call::Release { lease }).map(|answer| answer.is_ok())
}

pub(super) fn generate_lease_id(fabric: &Fabric) -> LeaseId {
    // A lock word uses the two highest bits for flags.
    let random_bits = fabric.generate_random() >> 2;
    let thread_tag = fabric.get_thread_index() << THREAD_TAG_MASK.trailing_zeros();
    let tag = fabric.get_process_id() & PROCESS_TAG_MASK | thread_tag & THREAD_TAG_MASK;
    // Allocation tables and lock words give 0 and 1 a meaning of their own.
    LeaseId((random_bits & !WORKER_TAG_MASK | tag).max(2))
}

/// Returns a number that is equal for the leases of one process, and rarely for those of two.
pub(super) fn get_process_tag(lease: LeaseId) -> u64 {
    lease.0 & PROCESS_TAG_MASK
}

/// Returns a number that is equal for the leases of one worker, and rarely for those of two.
pub fn get_worker_tag(lease: LeaseId) -> u64 {
    lease.0 & WORKER_TAG_MASK
}

/// Sleeps for a random time below `limit`.
pub async fn sleep_randomly(fabric: &Fabric, limit: Duration) {
    let delay_us = fabric.choose_index(limit.as_micros() as usize + 1);
    fabric.sleep(Duration::from_micros(delay_us as u64)).await;
}

/// Returns the time allowed for a few round trips on a link that has no heartbeat.
pub(super) fn get_request_timeout(fabric: &Fabric) -> Duration {
    MIN_REQUEST_TIMEOUT + 40 * fabric.get_round_trip()
}

/// Fails `request`, which goes to `address`, after the request timeout. The first DNS lookup of
/// `address` does not count.
pub(super) async fn limit_request<T>(
    fabric: &Fabric,
    address: &str,
    request: impl Future<Output = Result<T, JoinError>>,
) -> Result<T, JoinError> {
    let mut request = pin!(request);
    loop {
        let started_at = fabric.get_time();
        match fabric.run_with_timeout(get_request_timeout(fabric), &mut request).await {
            Some(result) => return result,
            None if fabric.has_awaited_lookup(address, started_at) => {}
            None => return Err(JoinError::from_silence(address)),
        }
    }
}

/// A connection to a server that has described itself.
#[derive(Clone)]
pub(super) struct Contact {
    pub(super) link: Rc<Link>,
    pub(super) info: ServerInfo,
    pub(super) starts: Starts,
    /// That of this program.
    pub(super) max_level: FormatLevel,
}

impl Contact {
    pub(super) async fn connect(fabric: &Fabric, address: &str) -> Result<Self, JoinError> {
        Self::describe_link(fabric, fabric.connect(address)).await
    }

    /// Returns `None` if no compatible server answers at `address`. It fails if no attempt could be made.
    pub(super) async fn probe_address(
        fabric: &Fabric,
        address: &str,
    ) -> Result<Option<Self>, JoinError> {
        match Self::connect(fabric, address).await {
            Err(error @ JoinError::OutOfResources { .. }) => Err(error),
            result => Ok(result.ok()),
        }
    }

    /// Asks the server of `link`, which has had no lease, to describe itself.
    pub(super) async fn describe_link(fabric: &Fabric, link: Rc<Link>) -> Result<Self, JoinError> {
        let (info, starts) =
            limit_request(fabric, link.get_address(), describe_server(&link)).await?;
        Ok(Self { link, info, starts, max_level: fabric.get_max_level() })
    }

    /// Returns this contact with a new connection, since one connection opens only one lease.
    pub(super) fn reconnect(&self, fabric: &Fabric) -> Self {
        Self { link: fabric.connect(self.link.get_address()), ..self.clone() }
    }

    pub(super) fn get_address(&self) -> String {
        self.link.get_address().to_owned()
    }

    /// Opens `lease` in the epoch that the server described, and returns its scratch slot.
    pub(super) async fn open_lease(&self, lease: LeaseId) -> Result<u32, JoinError> {
        let ServerInfo { incarnation, epoch, .. } = self.info;
        let call = Call::Open { incarnation, epoch, lease, max_level: self.max_level };
        match send_call(&self.link, &call).await? {
            Answer::Opened { slot } => Ok(slot),
            _ => Err(reject_answer(&self.link)),
        }
    }

    /// Runs `work` under a temporary lease on this server alone, within the request timeout. The
    /// connection cannot open another lease afterwards.
    pub(super) async fn run_with_lease<T>(
        &self,
        fabric: &Fabric,
        work: impl Future<Output = Result<T, JoinError>>,
    ) -> Result<T, JoinError> {
        let request = async {
            let lease = generate_lease_id(fabric);
            self.open_lease(lease).await?;
            let result = work.await;
            release_lease(&self.link, lease).await;
            result
        };
        limit_request(fabric, self.link.get_address(), request).await
    }
}
