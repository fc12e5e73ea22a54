//! `farleaf up`

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;

use anyhow::Result;
use clap::{Args, value_parser};
use farleaf::{MEMORY_VARIABLE, Options, TOKEN_VARIABLE, admin};
use farleaf_launcher::{Launcher, MemorySettings, Node, list_addresses};

use crate::arguments::{UsageError, parse_capacity};
use crate::output_queue::STANDARD_OUTPUT;
use crate::secrets::TokenArguments;
use crate::signals::StopSignals;

#[derive(Debug, Args)]
pub(crate) struct Arguments {
    /// The number of memory servers. With 4 or more, redundancy returns after a loss
    #[arg(long, value_name = "N", default_value = "4", value_parser = value_parser!(u16).range(3..))]
    memory_servers: u16,
    /// The number of RESP servers
    #[arg(long, value_name = "N", default_value = "1")]
    compute_servers: u16,
    /// The node space of each memory server
    #[arg(long, value_name = "SIZE", default_value = "256MiB", value_parser = parse_capacity)]
    capacity: u64,
    /// The first of consecutive ports, for the memory servers and then the RESP servers. 0 chooses
    /// free ports
    #[arg(long, value_name = "PORT", default_value = "7400")]
    base_port: u16,
    #[command(flatten)]
    token: TokenArguments,
}

impl Arguments {
    pub(crate) fn run(self) -> Result<()> {
        let ports = [self.base_port, self.memory_servers, self.compute_servers].map(u32::from);
        if ports.iter().sum::<u32>() > 1 << 16 {
            return Err(UsageError("--base-port leaves too few ports below 65536".into()).into());
        }
        let get_port =
            |offset| (self.base_port != 0).then(|| self.base_port.saturating_add(offset));
        let token = self.token.read_token()?;
        let secret = token.as_ref().map_or(&[][..], |token| token.expose_secret());
        let launcher = Launcher::new(std::env::current_exe()?)
            .with_variable(TOKEN_VARIABLE, OsStr::from_bytes(secret));

        let settings = MemorySettings::new(self.capacity);
        let memory_nodes =
            launcher.start_memory_servers(self.memory_servers.into(), &settings, get_port(0))?;
        let addresses = list_addresses(&memory_nodes);
        admin::format_pool(&Options::new(&addresses).with_token(secret))?;
        let mut compute_nodes = launcher.start_compute_servers(
            self.compute_servers.into(),
            &addresses,
            &["--threads=1".to_owned()],
            get_port(self.memory_servers),
        )?;

        let mut signals = StopSignals::register()?;
        STANDARD_OUTPUT.push_line(describe_cluster(&memory_nodes, &compute_nodes));
        signals.wait_for_signal();
        // The RESP servers need the memory servers to finish their operations.
        compute_nodes.iter_mut().for_each(|node| node.terminate());
        for node in &mut compute_nodes {
            node.wait_for_exit()?;
        }
        Ok(())
    }
}

fn describe_cluster(memory_nodes: &[Node], compute_nodes: &[Node]) -> String {
    let mut lines = Vec::new();
    for (role, nodes) in [("memory server", memory_nodes), ("RESP server", compute_nodes)] {
        for node in nodes {
            lines.push(format!("{role:13}  {}  pid {}", node.get_address(), node.get_id()));
        }
    }
    lines.push("\nConnect from another terminal:".to_owned());
    lines.push(format!("  export {MEMORY_VARIABLE}={}", list_addresses(memory_nodes).join(",")));
    lines.push("  farleaf put hello world && farleaf scan".to_owned());
    let resp_address = compute_nodes.first().and_then(|node| node.get_address().rsplit_once(':'));
    lines.extend(resp_address.map(|(_, port)| format!("  redis-cli -p {port} GET hello")));
    lines.push("\nThe cluster is ready. Ctrl-C stops it and discards its data.".to_owned());
    lines.join("\n")
}
