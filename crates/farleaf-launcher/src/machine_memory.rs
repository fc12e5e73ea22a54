//! The memory that this process may use.

use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};

/// The memory of the machine, or of the cgroup of this process if that has less.
#[derive(Clone, Copy, Debug)]
pub struct MachineMemory {
    /// The limit at which the kernel kills a process.
    pub total_bytes: u64,
    /// The part that no process uses.
    pub available_bytes: u64,
}

/// Returns `None` without `/proc`.
pub fn measure_machine_memory() -> Option<MachineMemory> {
    let (mut system, pid) = (System::new().ok()?, sysinfo::get_current_pid().ok()?);
    system.refresh_memory();
    let (selection, kind) = (ProcessesToUpdate::Some(&[pid]), ProcessRefreshKind::nothing());
    system.refresh_processes_specifics(selection, false, kind);
    let mut memory = MachineMemory {
        total_bytes: Some(system.total_memory()).filter(|&byte_count| byte_count > 0)?,
        available_bytes: system.available_memory(),
    };
    // In a container, the mount may not show the path of the cgroup, and has its limit at the root.
    let own_limits = system.process(pid).and_then(|process| process.cgroup_limits());
    for limits in own_limits.into_iter().chain(system.cgroup_limits()) {
        let unused_bytes = limits.total_memory.saturating_sub(limits.rss);
        memory.total_bytes = memory.total_bytes.min(limits.total_memory);
        memory.available_bytes = memory.available_bytes.min(unused_bytes);
    }
    Some(memory)
}
