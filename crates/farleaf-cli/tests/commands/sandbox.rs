//! Sets what a child process inherits: its signal dispositions, and system calls that fail as on
//! another file system or in a stricter sandbox.

use std::collections::BTreeMap;
use std::os::unix::process::CommandExt;
use std::process::Command;

use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter,
    SeccompRule,
};

/// Gives `SIGINT` its default disposition, which it lacks if a script runs the tests with `&`.
pub fn reset_interrupt_signal(command: &mut Command) {
    #[expect(unsafe_code, reason = "only `pre_exec` changes the child and not this process")]
    // SAFETY: The closure makes one system call and does not allocate.
    unsafe {
        command.pre_exec(|| {
            libc::signal(libc::SIGINT, libc::SIG_DFL);
            Ok(())
        })
    };
}

/// Makes every file system of `command` lack `O_TMPFILE`, as NFS does.
pub fn refuse_unnamed_files(command: &mut Command) {
    let flag = libc::O_TMPFILE as u64;
    refuse_call(command, libc::SYS_openat, SeccompCmpOp::MaskedEq(flag), flag);
}

/// Makes `timerfd_settime` fail, on which a memory server panics when it delays a frame.
pub fn refuse_timers(command: &mut Command) {
    refuse_call(command, libc::SYS_timerfd_settime, SeccompCmpOp::Ge, 0);
}

/// Makes every `fsync` fail.
pub fn refuse_sync(command: &mut Command) {
    refuse_call(command, libc::SYS_fsync, SeccompCmpOp::Ge, 0);
}

/// Makes every file system of `command` lack `O_DIRECT`.
pub fn refuse_direct_io(command: &mut Command) {
    let flag = libc::O_DIRECT as u64;
    refuse_call(command, libc::SYS_openat, SeccompCmpOp::MaskedEq(flag), flag);
}

/// Makes every `fallocate` fail with `error_number`.
pub fn refuse_allocation(command: &mut Command, error_number: i32) {
    let rules = [(libc::SYS_fallocate, Vec::new())].into();
    add_filter(command, rules, SeccompAction::Errno(error_number.cast_unsigned()));
}

/// Kills the process at its first `renameat`, before that takes effect.
pub fn kill_at_rename(command: &mut Command) {
    let rules = [libc::SYS_renameat, libc::SYS_renameat2].map(|call| (call, Vec::new()));
    add_filter(command, rules.into(), SeccompAction::KillProcess);
}

/// Makes `system_call` fail with `EOPNOTSUPP` if its third argument matches `value`.
fn refuse_call(command: &mut Command, system_call: i64, operator: SeccompCmpOp, value: u64) {
    let condition = SeccompCondition::new(2, SeccompCmpArgLen::Dword, operator, value).unwrap();
    let rules = [(system_call, vec![SeccompRule::new(vec![condition]).unwrap()])].into();
    add_filter(command, rules, SeccompAction::Errno(libc::EOPNOTSUPP as u32));
}

fn add_filter(
    command: &mut Command,
    rules: BTreeMap<i64, Vec<SeccompRule>>,
    action: SeccompAction,
) {
    let architecture = std::env::consts::ARCH.try_into().unwrap();
    let filter = SeccompFilter::new(rules, SeccompAction::Allow, action, architecture).unwrap();
    let program = BpfProgram::try_from(filter).unwrap();
    let apply_filter =
        move || seccompiler::apply_filter(&program).map_err(|_| std::io::Error::last_os_error());
    #[expect(unsafe_code, reason = "only `pre_exec` filters the child and not this process")]
    // SAFETY: The closure makes two system calls and does not allocate.
    unsafe {
        command.pre_exec(apply_filter)
    };
}
