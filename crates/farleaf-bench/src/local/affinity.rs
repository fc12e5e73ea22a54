//! The assignment of processes to cores, for `--pin`.

use std::fs::{self, DirEntry};
use std::io;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::getpriority_process;
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};

use crate::launcher::Process;

/// The name of each thread of a memory server that serves connections, before its index.
const EVENT_LOOP_PREFIX: &str = "memory-";

/// The default of 3 ms would delay each request and each reply by that much (journal/interfaces.md).
const SHARED_TIME_SLICE: Duration = Duration::from_micros(400);

/// Gives each of `clients` `cores_per_client` cores, which it shares only with the process at the same
/// index of `resp_servers`. Spreads the event loops of `servers` over the rest. A round waits for the
/// core that has the most of them (journal/rounds.md).
pub(super) fn pin_processes(
    clients: &[u32],
    resp_servers: &[u32],
    cores_per_client: usize,
    servers: &[u32],
) -> Result<()> {
    let cores = list_cores(None)?;
    let client_core_count = clients.len() * cores_per_client;
    let needed_count = client_core_count + usize::from(!servers.is_empty());
    ensure!(
        needed_count <= cores.len(),
        "--pin needs {needed_count} cores, and {} are available",
        cores.len()
    );
    let (client_cores, server_cores) = cores.split_at(client_core_count);
    let cores_per_server = (server_cores.len() / servers.len().max(1)).max(1);
    let client_shares = [clients, resp_servers]
        .into_iter()
        .flat_map(|processes| processes.iter().zip(client_cores.chunks(cores_per_client)));
    for (&process_id, cores) in client_shares {
        pin_process(process_id, cores)?;
    }
    let mut next_cores = server_cores.iter().copied().cycle();
    servers.iter().try_for_each(|&process_id| {
        let loop_count = list_threads(process_id)?.iter().filter_map(|it| it.loop_index).count();
        let cores: Vec<_> = next_cores.by_ref().take(cores_per_server.max(loop_count)).collect();
        pin_process(process_id, &cores)
    })
}

/// Makes the threads of processes that share their cores in pairs take short turns, and not preempt each
/// other when they wake up. Linux ignores the time slice before version 6.12.
pub(super) fn shorten_time_slices(process_ids: &[u32]) -> Result<()> {
    for &process_id in process_ids {
        for id in list_threads(process_id)?.into_iter().filter_map(|thread| thread.id) {
            set_batch_policy(id)
                .with_context(|| format!("cannot set the time slice of process {process_id}"))?;
        }
    }
    Ok(())
}

#[allow(unsafe_code)]
fn set_batch_policy(thread_id: Pid) -> io::Result<()> {
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: libc::SCHED_BATCH as u32,
        sched_flags: 0,
        sched_nice: getpriority_process(None)?,
        sched_priority: 0,
        sched_runtime: SHARED_TIME_SLICE.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: The call only reads `attributes`, which has the size that it states.
    let result = unsafe {
        libc::syscall(libc::SYS_sched_setattr, thread_id.as_raw_pid(), &raw const attributes, 0)
    };
    match io::Error::last_os_error() {
        // With `ESRCH`, the thread has ended since the listing.
        error if result != 0 && error.raw_os_error() != Some(libc::ESRCH) => Err(error),
        _ => Ok(()),
    }
}

/// Returns a function that pins the successor of `process` to the cores that `process` has now.
pub(super) fn preserve_cores(
    process: &Process,
) -> Result<impl FnOnce(&Process) -> Result<()> + use<>> {
    let cores = list_cores(Pid::from_raw(process.get_id() as i32))?;
    Ok(move |successor: &Process| pin_process(successor.get_id(), &cores))
}

fn list_cores(process_id: Option<Pid>) -> Result<Vec<usize>> {
    let allowed = sched_getaffinity(process_id)?;
    Ok((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect())
}

struct Thread {
    id: Option<Pid>,
    /// Its index among the event loops of a memory server.
    loop_index: Option<usize>,
}

fn list_threads(process_id: u32) -> Result<Vec<Thread>> {
    let entries = fs::read_dir(format!("/proc/{process_id}/task"))
        .with_context(|| format!("cannot list the threads of process {process_id}"))?;
    let describe_thread = |entry: io::Result<DirEntry>| {
        let entry = entry?;
        // The thread may have ended since the listing.
        let name = fs::read_to_string(entry.path().join("comm")).unwrap_or_default();
        let index = name.trim_end().strip_prefix(EVENT_LOOP_PREFIX);
        Ok(Thread {
            id: Pid::from_raw(entry.file_name().to_string_lossy().parse()?),
            loop_index: index.and_then(|index| index.parse().ok()),
        })
    };
    entries.map(describe_thread).collect()
}

fn pin_process(process_id: u32, cores: &[usize]) -> Result<()> {
    pin_threads(&list_threads(process_id)?, cores)
        .with_context(|| format!("cannot pin process {process_id}"))
}

/// Divides `cores` among the event loops in `threads`. The other threads may use all of them.
fn pin_threads(threads: &[Thread], cores: &[usize]) -> io::Result<()> {
    let loop_count = threads.iter().filter_map(|thread| thread.loop_index).count();
    for thread in threads {
        let (start, step) =
            thread.loop_index.map_or((0, 1), |index| (index % cores.len(), loop_count));
        let mut set = CpuSet::new();
        cores[start..].iter().step_by(step).for_each(|&core| set.set(core));
        match sched_setaffinity(thread.id, &set) {
            // The thread has ended since the listing.
            Err(rustix::io::Errno::SRCH) => {}
            result => result?,
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::process::Command;
    use std::sync::{Barrier, Mutex};
    use std::thread;

    use rustix::thread::gettid;

    use super::*;

    #[test]
    fn a_client_shares_its_core_with_its_resp_server_alone() {
        let processes = [(); 3].map(|()| {
            let mut command = Command::new("sleep");
            command.arg("60");
            Process::spawn(command).unwrap()
        });
        let [client, resp_server, server] = processes.each_ref().map(Process::get_id);
        pin_processes(&[client], &[resp_server], 1, &[server]).unwrap();
        let get_cores = |id: u32| sched_getaffinity(Pid::from_raw(id as i32)).unwrap();
        let (client_cores, server_cores) = (get_cores(client), get_cores(server));
        assert_eq!(client_cores.count(), 1);
        assert!(get_cores(resp_server) == client_cores);
        assert!(
            (0..CpuSet::MAX_CPU)
                .all(|core| !(client_cores.is_set(core) && server_cores.is_set(core)))
        );
        assert!(pin_processes(&[client], &[], CpuSet::MAX_CPU, &[server]).is_err());
    }

    #[test]
    fn processes_that_share_a_core_get_the_batch_policy() {
        let mut command = Command::new("sleep");
        command.arg("60");
        let process = Process::spawn(command).unwrap();
        shorten_time_slices(&[process.get_id()]).unwrap();
        let status = fs::read_to_string(format!("/proc/{}/stat", process.get_id())).unwrap();
        assert_eq!(status.split(' ').nth(40), Some(&*libc::SCHED_BATCH.to_string()));
    }

    #[test]
    fn the_event_loops_of_a_server_get_different_cores() {
        let cores = list_cores(None).unwrap();
        let barrier = Barrier::new(3);
        let loop_ids = Mutex::new(Vec::new());
        let run_loop = || {
            loop_ids.lock().unwrap().push(Some(gettid()));
            barrier.wait();
            barrier.wait();
            list_cores(None).unwrap()
        };
        let mut shares = thread::scope(|scope| {
            let loops = [0, 1].map(|index| {
                let builder = thread::Builder::new().name(format!("{EVENT_LOOP_PREFIX}{index}"));
                builder.spawn_scoped(scope, run_loop).unwrap()
            });
            barrier.wait();
            // Other tests run memory servers in this process.
            let mut threads = list_threads(std::process::id()).unwrap();
            threads.retain(|thread| loop_ids.lock().unwrap().contains(&thread.id));
            pin_threads(&threads, &cores).unwrap();
            barrier.wait();
            loops.map(|handle| handle.join().unwrap()).concat()
        });
        shares.sort_unstable();
        assert_eq!(shares, cores);
    }
}
