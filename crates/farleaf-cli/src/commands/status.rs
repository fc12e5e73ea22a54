//! `farleaf status`

use std::cmp::Reverse;
use std::fmt::{self, Display};
use std::io::{self, IsTerminal};
use std::process::ExitCode;
use std::thread;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use bytesize::ByteSize;
use clap::Args;
use farleaf::admin::{self, LossEffect, MemberState, MemberStatus, Status};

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
            let status = admin::measure_status(&options)?;
            return self.output.print_verdict(&status, StatusText(&status), status.is_healthy());
        };
        let separator = if io::stdout().is_terminal() { CLEAR_SCREEN } else { "" };
        loop {
            let text = match admin::measure_status(&options) {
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
                "service      STOPPED: bring the missing memory servers back, but restart none that is only \
                 slow or cut off. Then run `farleaf recover` if this remains"
            )?;
        }
        if status.has_partial_view {
            writeln!(
                formatter,
                "service      UNKNOWN: compute servers still reach the members that do not answer this command. \
                 Those are overloaded or cut off from this machine: restart none"
            )?;
        }
        if status.are_writes_stalled {
            writeln!(
                formatter,
                "writes       STALLED: an eviction or a change has not finished in 3 s: check the links and the \
                 logs of the compute servers"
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
        writeln!(formatter, "survives     {}", describe_tolerance(status))?;
        writeln!(
            formatter,
            "used         {}, counting both copies",
            describe_usage(status.used_bytes, status.capacity_bytes)
        )?;
        write_bottlenecks(formatter, status)?;
        writeln!(formatter, "live leases  {}", status.live_leases)?;
        writeln!(formatter, "epoch        {}", status.epoch)?;
        writeln!(formatter, "format level {}", describe_level(status))?;
        if status.is_reconfiguring {
            writeln!(formatter, "changing     {} shards are moving", status.moving_shards)?;
        }
        for warning in list_warnings(status) {
            writeln!(formatter, "warning      {warning}")?;
        }
        write_zones(formatter, status)?;
        write_servers(formatter, status)
    }
}

/// Writes the slowest memory server, and the workers with the longest queues.
fn write_bottlenecks(formatter: &mut fmt::Formatter<'_>, status: &Status) -> fmt::Result {
    let measured = status.memory_servers.iter().filter(|it| it.write_latency_us.is_some());
    let mut members: Vec<&MemberStatus> = measured.collect();
    members.sort_by_key(|member| member.write_latency_us);
    if let Some(slowest) = members.last() {
        writeln!(
            formatter,
            "slowest      {} takes {} ms per write, and the median server {} ms",
            slowest.address.escape_debug(),
            format_latency(slowest.write_latency_us),
            format_latency(members[(members.len() - 1) / 2].write_latency_us),
        )?;
    }
    let holders = status.workers.iter().filter(|it| it.delegated_per_second > 0);
    if let Some(worker) = holders.max_by_key(|it| (it.delegated_queue, it.delegated_per_second)) {
        writeln!(
            formatter,
            "top holder   {} commits {} writes per second for others, and {} wait for it",
            worker.name.escape_debug(),
            worker.delegated_per_second,
            worker.delegated_queue,
        )?;
    }
    let backlogged = status.workers.iter().filter(|it| it.admission_queue > 0);
    if let Some(worker) = backlogged.max_by_key(|it| it.admission_queue) {
        let (name, count) = (worker.name.escape_debug(), worker.admission_queue);
        writeln!(formatter, "top backlog  {name} has {count} operations that wait for admission")?;
    }
    Ok(())
}

fn format_latency(latency_us: Option<u64>) -> String {
    latency_us.map_or("-".to_owned(), |us| format!("{:.2}", us as f64 / 1e3))
}

fn list_warnings(status: &Status) -> Vec<String> {
    let mut warnings = Vec::new();
    if !status.has_reserve {
        warnings.push(String::from(match status.zones.is_empty() {
            true => "no room to re-replicate a lost server: add a memory server",
            false => "no room to re-replicate a lost zone: add memory servers",
        }));
    }
    if status.single_zone_shards > 0 {
        warnings.push(format!(
            "{} shards still have both copies in one zone",
            status.single_zone_shards
        ));
    }
    let mut relabeled = status.memory_servers.iter().filter(|it| it.zone != it.reported_zone);
    if let Some(member) = relabeled.next() {
        let option = member
            .reported_zone
            .as_ref()
            .map_or("no --zone".to_owned(), |it| format!("--zone {it}"));
        warnings.push(format!(
            "{} runs with {option}, which the pool has not recorded ({} such servers): correct that, or run \
             `farleaf apply-zones`",
            member.address.escape_debug(),
            1 + relabeled.count()
        ));
    }
    warnings
}

fn write_zones(formatter: &mut fmt::Formatter<'_>, status: &Status) -> fmt::Result {
    let Some(width) = get_zone_width(status) else { return Ok(()) };
    writeln!(formatter, "\n{:width$}members  evicted  if lost", "zone")?;
    status.zones.iter().try_for_each(|zone| {
        let is_empty = zone.memory_servers == 0 && zone.if_lost == LossEffect::Tolerated;
        let effect = if is_empty { "-" } else { describe_loss(zone.if_lost) };
        let (member_count, evicted_count) = (zone.memory_servers, zone.evicted_servers.len());
        writeln!(formatter, "{:width$}{member_count:7}  {evicted_count:7}  {effect}", zone.name)
    })
}

/// Returns the width of a column of zones with the space after it, if the pool has zones.
fn get_zone_width(status: &Status) -> Option<usize> {
    status.zones.iter().map(|zone| zone.name.len().max("zone".len()) + 2).max()
}

fn write_servers(formatter: &mut fmt::Formatter<'_>, status: &Status) -> fmt::Result {
    let addresses = status.memory_servers.iter().map(|member| &member.address);
    let address_width =
        addresses.chain(&status.evicted_servers).map(String::len).fold(13, usize::max);
    let zone_width = get_zone_width(status).unwrap_or(0);
    let format_server = |address: &str, zone: &str| {
        format!(
            "\n{:address_width$}  {zone:zone_width$.zone_width$}",
            address.escape_debug().to_string()
        )
    };
    write!(
        formatter,
        "{}state        primaries  backups  read ms  write ms  used",
        format_server("memory server", "zone")
    )?;
    for member in &status.memory_servers {
        write!(
            formatter,
            "{}{:11}  {:9}  {:7}  {:>7}  {:>8}  {}",
            format_server(&member.address, member.zone.as_deref().unwrap_or_default()),
            format!("{:?}", member.state).to_lowercase(),
            member.primary_shards,
            member.backup_shards,
            format_latency(member.read_latency_us),
            format_latency(member.write_latency_us),
            describe_usage(member.used_bytes, member.capacity_bytes),
        )?;
    }
    for address in &status.evicted_servers {
        let zone = status.zones.iter().find(|zone| zone.evicted_servers.contains(address));
        write!(formatter, "{}evicted", format_server(address, zone.map_or("", |zone| &zone.name)))?;
    }
    Ok(())
}

/// Describes the largest loss that the pool would tolerate, whichever servers it hit.
fn describe_tolerance(status: &Status) -> String {
    if status.has_partial_view {
        return "unknown".to_owned();
    }
    if status.is_stopped {
        return "no further loss".to_owned();
    }
    let worst_zone = status.zones.iter().map(|zone| zone.if_lost).max();
    match status.memory_servers.iter().min_by_key(|member| Reverse(member.if_lost)) {
        Some(member) if member.if_lost != LossEffect::Tolerated => format!(
            "NOT the loss of {}, after which {}",
            member.address.escape_debug(),
            describe_loss(member.if_lost)
        ),
        _ => String::from(match worst_zone {
            None => "the loss of any one memory server",
            Some(LossEffect::Tolerated) => "the loss of any one zone",
            Some(_) => "the loss of any one memory server, but NOT of every zone",
        }),
    }
}

pub(super) fn describe_loss(effect: LossEffect) -> &'static str {
    match effect {
        LossEffect::Tolerated => "service continues",
        LossEffect::WritesBlocked => "some shards take no writes",
        LossEffect::Stopped => "the pool stops",
        LossEffect::DataLost => "some shards have no complete copy",
    }
}

fn describe_redundancy(status: &Status) -> String {
    let Status { shards, degraded_shards, copying_shards, copied_shards, .. } = status;
    if status.has_partial_view {
        return "unknown".to_owned();
    }
    if status.lost_shards > 0 {
        let is_unreachable = |member: &MemberStatus| member.state == MemberState::Unreachable;
        let (label, copy) = match status.memory_servers.iter().any(is_unreachable) {
            true => ("UNREACHABLE", "copy on a member that answers"),
            false => ("LOST", "copy"),
        };
        return format!(
            "{label}: {} of {shards} shards have no {copy}, and {degraded_shards} have fewer than two",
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
