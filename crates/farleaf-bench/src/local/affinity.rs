//! The assignment of processes to cores, for `--pin`.

use anyhow::{Context, Result, ensure};
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};

use crate::launcher::Process;

/// Gives each of `clients` `cores_per_client` cores, which it shares only with the process at the same
/// index of `resp_servers`. Spreads `servers` over the rest.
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
    let server_shares = servers.iter().zip(server_cores.chunks_exact(cores_per_server).cycle());
    client_shares.chain(server_shares).try_for_each(|(&process_id, cores)| {
        pin_threads(process_id, cores).with_context(|| format!("cannot pin process {process_id}"))
    })
}

/// Returns a function that pins the successor of `process` to the cores that `process` has now.
pub(super) fn preserve_cores(
    process: &Process,
) -> Result<impl FnOnce(&Process) -> Result<()> + use<>> {
    let cores = list_cores(Pid::from_raw(process.get_id() as i32))?;
    Ok(move |successor: &Process| pin_threads(successor.get_id(), &cores))
}

fn list_cores(process_id: Option<Pid>) -> Result<Vec<usize>> {
    let allowed = sched_getaffinity(process_id)?;
    Ok((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect())
}

fn pin_threads(process_id: u32, cores: &[usize]) -> Result<()> {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    for entry in std::fs::read_dir(format!("/proc/{process_id}/task"))? {
        let thread_id = Pid::from_raw(entry?.file_name().to_string_lossy().parse()?);
        match sched_setaffinity(thread_id, &set) {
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
}
