//! `farleaf status`

use std::fmt::{self, Display};
use std::io::{self, IsTerminal};
use std::process::ExitCode;
use std::thread;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use bytesize::ByteSize;
use clap::Args;
use farleaf::admin::{self, Status};

use crate::arguments::parse_duration;
use crate::output::{OutputArguments, print_line};
use crate::pool::PoolArguments;

const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";

#[derive(Debug, Args)]
pub(crate) struct Arguments {
    /// Repeat until interrupted [default interval: 1s]
    #[arg(long, value_name = "INTERVAL", num_args = 0..=1, default_missing_value = "1s")]
    #[arg(value_parser = parse_duration, conflicts_with = "json")]
    watch: Option<Duration>,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    pool: PoolArguments,
}

impl Arguments {
    pub(crate) fn run(self) -> Result<ExitCode> {
        let options = self.pool.create_options()?;
        let Some(interval) = self.watch else {
            let status = admin::get_status(&options)?;
            return self.output.print_verdict(&status, StatusText(&status), status.is_healthy());
        };
        let separator = if io::stdout().is_terminal() { CLEAR_SCREEN } else { "" };
        loop {
            let text = match admin::get_status(&options) {
                Ok(status) => StatusText(&status).to_string(),
                Err(error) => format!("error: {error}"),
            };
            let time = humantime::format_rfc3339_seconds(SystemTime::now());
            print_line(format!("{separator}{time}\n{text}\n"))?;
            thread::sleep(interval);
        }
    }
}

struct StatusText<'a>(&'a Status);

impl Display for StatusText<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let status = self.0;
        if status.is_stopped {
            writeln!(
                formatter,
                "service      STOPPED: restart the missing memory servers, and then run `farleaf \
                 recover` if this remains"
            )?;
        }
        if status.is_restoring {
            writeln!(
                formatter,
                "service      RESTORING: repeat `farleaf restore` if it has stopped"
            )?;
        }
        if status.lost_ranges > 0 {
            let count = status.lost_ranges;
            writeln!(
                formatter,
                "data         LOST: {count} key ranges, listed by `farleaf recover`"
            )?;
        }
        if status.shards_without_backup > 0 {
            let count = status.shards_without_backup;
            writeln!(
                formatter,
                "writes       BLOCKED: {count} shards have no backup: restart a lost memory server, or \
                 add one"
            )?;
        }
        writeln!(formatter, "redundancy   {}", describe_redundancy(status))?;
        writeln!(
            formatter,
            "used         {}, counting both copies",
            describe_usage(status.used_bytes, status.capacity_bytes)
        )?;
        writeln!(formatter, "live leases  {}", status.live_leases)?;
        writeln!(formatter, "epoch        {}", status.epoch)?;
        writeln!(formatter, "format level {}", describe_level(status))?;
        if status.is_reconfiguring {
            writeln!(formatter, "changing     {} shards are moving", status.moving_shards)?;
        }
        if !status.has_reserve {
            writeln!(
                formatter,
                "warning      no room to re-replicate a lost server: add a memory server"
            )?;
        }
        let addresses = status.memory_servers.iter().map(|member| &member.address);
        let width = addresses.chain(&status.evicted_servers).map(String::len).fold(13, usize::max);
        write!(formatter, "\n{:width$}  state        primaries  backups  used", "memory server")?;
        for member in &status.memory_servers {
            write!(
                formatter,
                "\n{:width$}  {:11}  {:9}  {:7}  {}",
                member.address.escape_debug().to_string(),
                format!("{:?}", member.state).to_lowercase(),
                member.primary_shards,
                member.backup_shards,
                describe_usage(member.used_bytes, member.capacity_bytes),
            )?;
        }
        for address in &status.evicted_servers {
            write!(formatter, "\n{:width$}  evicted", address.escape_debug().to_string())?;
        }
        Ok(())
    }
}

fn describe_redundancy(status: &Status) -> String {
    let Status { shards, degraded_shards, copying_shards, copied_shards, .. } = status;
    if status.lost_shards > 0 {
        return format!(
            "LOST: {} of {shards} shards have no copy, and {degraded_shards} have fewer than two",
            status.lost_shards
        );
    }
    if *degraded_shards == 0 {
        return format!("all {shards} shards have two copies");
    }
    let mut text =
        format!("DEGRADED: {degraded_shards} of {shards} shards have fewer than two copies");
    if *copying_shards > 0 {
        text += &format!("; {copied_shards} of {} are copied", copied_shards + copying_shards);
    }
    text
}

fn describe_level(status: &Status) -> String {
    let level = status.format_level;
    match &status.upgrade_obstacle {
        Some(obstacle) => format!("{level}; no upgrade yet, since {}", obstacle.escape_debug()),
        None if status.can_upgrade => format!("{level}; `farleaf upgrade` can raise it"),
        None => level.to_string(),
    }
}

fn describe_usage(used_bytes: u64, capacity_bytes: u64) -> String {
    let percent = used_bytes * 100 / capacity_bytes.max(1);
    format!("{} of {} ({percent}%)", ByteSize(used_bytes), ByteSize(capacity_bytes))
}
