//! `farleaf up`

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Args, value_parser};
use farleaf::admin::{AdminError, FormatError};
use farleaf::{MEMORY_VARIABLE, Options, TOKEN_VARIABLE, admin};
use farleaf_launcher::{
    Launcher, MemorySettings, Node, StopMode, list_addresses, validate_zone_count,
};
use farleaf_memory::DAMAGED_FILE_NAME;

use crate::arguments::{UsageError, parse_capacity};
use crate::data_directory::DataDirectoryArguments;
use crate::output_queue::STANDARD_OUTPUT;
use crate::secrets::TokenArguments;
use crate::signals::StopSignals;

const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(20);
const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Debug, Args)]
pub(crate) struct Arguments {
    /// The number of memory servers. With 4 or more, redundancy returns after a loss [default: 4, or
    /// 2 per zone]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(3..))]
    memory_servers: Option<u16>,
    /// Spread the memory servers over this many zones
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(3..=64))]
    zones: Option<u16>,
    /// The number of RESP servers
    #[arg(long, value_name = "N", default_value = "1")]
    compute_servers: u16,
    /// The node space of each memory server
    #[arg(long, value_name = "SIZE", default_value = "256MiB", value_parser = parse_capacity)]
    capacity: u64,
    /// The first of consecutive ports, for the memory servers and then the RESP servers. 0 chooses
    /// free ports, and implies --no-save
    #[arg(long, value_name = "PORT", default_value = "7400")]
    base_port: u16,
    #[command(flatten)]
    data_directory: DataDirectoryArguments,
    #[command(flatten)]
    token: TokenArguments,
}

impl Arguments {
    pub(crate) fn run(self) -> Result<()> {
        let server_count = self.memory_servers.or(self.zones.map(|count| 2 * count)).unwrap_or(4);
        let zone_count = usize::from(self.zones.unwrap_or(0));
        validate_zone_count(server_count.into(), zone_count)
            .map_err(|it| UsageError(it.to_string()))?;
        let ports = [self.base_port, server_count, self.compute_servers].map(u32::from);
        if ports.iter().sum::<u32>() > 1 << 16 {
            return Err(UsageError("--base-port leaves too few ports below 65536".into()).into());
        }
        let get_port =
            |offset| (self.base_port != 0).then(|| self.base_port.saturating_add(offset));
        let token = self.token.read_token()?;
        let secret = token.as_ref().map_or(&[][..], |token| token.expose_secret());
        let launcher = Launcher::new(std::env::current_exe()?)
            .with_variable(TOKEN_VARIABLE, OsStr::from_bytes(secret));

        // A pool is tied to its addresses, so it cannot resume on other ports.
        let data_directory = self.data_directory.get_path().filter(|_| self.base_port != 0);
        let settings =
            MemorySettings { data_directory, zone_count, ..MemorySettings::new(self.capacity) };
        // A server that stops gracefully outside a pool removes its image.
        let memory_launcher = launcher.clone().with_stop_mode(StopMode::Terminate);
        let mut memory_nodes =
            memory_launcher.start_memory_servers(server_count.into(), &settings, get_port(0))?;
        let addresses = list_addresses(&memory_nodes);
        let options = Options::new(&addresses).with_token(secret);
        let data_directory = settings.data_directory.as_deref();
        let damaged_path = (0..server_count)
            .filter_map(|offset| Some(data_directory?.join(get_port(offset)?.to_string())))
            .map(|directory| directory.join(DAMAGED_FILE_NAME))
            .find(|path| path.exists());
        let mut is_stopped = format_or_resume(&options, damaged_path)?;
        let mut signals = StopSignals::register()?;
        // `farleaf recover` needs the memory servers, and a RESP server cannot join before it.
        while is_stopped {
            if signals.wait_with_timeout(STATUS_POLL_INTERVAL) {
                return stop_nodes(&mut memory_nodes, &mut signals);
            }
            is_stopped = !admin::get_status(&options).is_ok_and(|status| !status.is_stopped);
        }
        let mut compute_nodes = launcher.start_compute_servers(
            self.compute_servers.into(),
            &addresses,
            &["--threads=1".to_owned()],
            get_port(server_count),
        )?;

        STANDARD_OUTPUT.push_line(describe_cluster(&memory_nodes, &compute_nodes, data_directory));
        signals.wait_for_signal();
        // The RESP servers need the memory servers to finish their operations.
        let compute_result = stop_nodes(&mut compute_nodes, &mut signals);
        stop_nodes(&mut memory_nodes, &mut signals).and(compute_result)
    }
}

/// Formats the servers of `options`, unless they have resumed a pool. Returns whether that is stopped.
/// It formats nothing while an image at `damaged_path` exists, which may be the last copy of the old pool.
fn format_or_resume(options: &Options, damaged_path: Option<PathBuf>) -> Result<bool> {
    let advice = match damaged_path {
        Some(path) => format!(
            " ({} could not be loaded; remove all such files to start a new pool)",
            path.display()
        ),
        None => match admin::format_pool(options) {
            Err(AdminError::Format(FormatError::AlreadyFormatted { .. })) => String::new(),
            result => return Ok(result.map(|()| false)?),
        },
    };
    let status =
        admin::get_status(options).context(format!("cannot resume the saved pool{advice}"))?;
    if status.is_stopped {
        tracing::warn!(
            status.lost_shards,
            "the saved pool lacks too many servers. Start again with its --memory-servers and \
             --base-port, or run `farleaf recover --memory {}` while this command waits",
            options.get_memory_servers().join(",")
        );
    }
    let is_in_pool = |address: &&String| {
        status.evicted_servers.contains(address)
            || status.memory_servers.iter().any(|member| member.address == **address)
    };
    for address in options.get_memory_servers().iter().filter(|address| !is_in_pool(address)) {
        tracing::warn!("{address} is not in the saved pool. `farleaf add {address}` adds it");
    }
    if status.memory_servers.iter().any(|member| member.zone != member.reported_zone) {
        tracing::warn!("the saved pool has other zones. `farleaf apply-zones` changes them");
    }
    Ok(status.is_stopped)
}

/// Sends `SIGTERM` to the running `nodes` and waits for them. It passes further signals on.
fn stop_nodes(nodes: &mut [Node], signals: &mut StopSignals) -> Result<()> {
    let mut running: Vec<_> = nodes.iter_mut().collect();
    running.retain_mut(|node| node.get_exit_status().is_none());
    let mut has_signal = true;
    while running.iter_mut().any(|node| node.get_exit_status().is_none()) {
        if has_signal {
            for node in &mut running {
                node.terminate();
                node.resume();
            }
        }
        has_signal = signals.wait_with_timeout(EXIT_POLL_INTERVAL);
    }
    for node in running {
        let status = node.wait_for_exit()?;
        ensure!(status.success(), "the server at {} failed to stop: {status}", node.get_address());
    }
    Ok(())
}

fn describe_cluster(
    memory_nodes: &[Node],
    compute_nodes: &[Node],
    data_directory: Option<&Path>,
) -> String {
    let mut lines = Vec::new();
    for (role, nodes) in [("memory server", memory_nodes), ("RESP server", compute_nodes)] {
        for node in nodes {
            let zone = node.get_zone().map(|zone| format!("  {zone}")).unwrap_or_default();
            lines.push(format!("{role:13}  {}  pid {}{zone}", node.get_address(), node.get_id()));
        }
    }
    lines.push("\nConnect from another terminal:".to_owned());
    lines.push(format!("  export {MEMORY_VARIABLE}={}", list_addresses(memory_nodes).join(",")));
    lines.push("  farleaf put hello world && farleaf scan".to_owned());
    let resp_address = compute_nodes.first().and_then(|node| node.get_address().rsplit_once(':'));
    lines.extend(resp_address.map(|(_, port)| format!("  redis-cli -p {port} GET hello")));
    let describe_path = |path: &Path| format!(". Its data is in {}", path.display());
    let note = data_directory.map_or_else(|| " and discards its data".to_owned(), describe_path);
    lines.push(format!("\nThe cluster is ready. Ctrl-C stops it{note}."));
    lines.join("\n")
}
