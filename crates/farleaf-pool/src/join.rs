//! Obtains the lease of a session.

use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;

use farleaf_fabric::{LeaseId, TaskSet};
use farleaf_membership::{Joiner, Lease, Supervisor};

use crate::session::Session;

/// Returns a lease for a [`Session`], as [`Joiner::join`] does.
pub async fn join_pool(joiner: &Joiner) -> Rc<Lease> {
    joiner.join(reclaim_slots).await
}

/// Rolls back and releases `ended`, under the provisional `lease`. It stays pending if a link fails.
async fn reclaim_slots(lease: &Rc<Lease>, ended: LeaseId) {
    // The caller sends the heartbeats, so this supervisor only copies the groups that a rollback waits for.
    let joiner = Rc::new(Joiner::new(lease.fabric.clone(), Vec::new()));
    let mut tasks = TaskSet::new(lease.fabric.clone());
    let supervisor = Supervisor::new(joiner, lease.clone());
    let session = Session::start(lease.clone(), supervisor.clone(), tasks.get_spawner());
    tasks.get_spawner().spawn(async move { supervisor.run_urgent_copies().await });
    let mut release = pin!(session.release_unsettled_lease(ended));
    poll_fn(|context| {
        tasks.poll_tasks(context);
        release.as_mut().poll(context)
    })
    .await;
}
