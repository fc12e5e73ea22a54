//! `farleaf init`, `add` and `drain`

use anyhow::Result;
use bytesize::ByteSize;
use clap::Args;
use farleaf::admin;

use crate::arguments::parse_address;
use crate::output::print_line;
use crate::pool::PoolArguments;

#[derive(Debug, Args)]
pub(crate) struct InitArguments {
    #[command(flatten)]
    pool: PoolArguments,
}

impl InitArguments {
    pub(crate) fn run(self) -> Result<()> {
        let options = self.pool.create_options()?;
        admin::format_pool(&options)?;
        let status = admin::get_status(&options)?;
        let (server_count, capacity) =
            (status.memory_servers.len(), ByteSize(status.capacity_bytes));
        print_line(format!(
            "formatted {server_count} memory servers, with {capacity} for both copies"
        ))
    }
}

#[derive(Debug, Args)]
pub(crate) struct AddArguments {
    /// An empty memory server, as every compute server reaches it
    #[arg(value_name = "ADDR", value_parser = parse_address)]
    address: String,
    /// Drain this member onto the new server, and leave the capacity of the pool unchanged
    #[arg(long, value_name = "ADDR", value_parser = parse_address)]
    replace: Option<String>,
    #[command(flatten)]
    pool: PoolArguments,
}

impl AddArguments {
    pub(crate) fn run(self) -> Result<()> {
        let (options, address) = (self.pool.create_options()?, self.address);
        if let Some(old_address) = self.replace {
            admin::replace_server(&options, &old_address, &address)?;
            print_line(format!("added {address} and drained {old_address}, which can be stopped"))
        } else {
            admin::add_server(&options, &address)?;
            print_line(format!("added {address}"))
        }
    }
}

#[derive(Debug, Args)]
pub(crate) struct DrainArguments {
    /// A member or an evicted server, as `farleaf status` names it
    #[arg(value_name = "ADDR", value_parser = parse_address)]
    address: String,
    /// Drain even if the loss of another server would then leave shards without a backup
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    pool: PoolArguments,
}

impl DrainArguments {
    pub(crate) fn run(self) -> Result<()> {
        let drain = if self.force { admin::force_drain_server } else { admin::drain_server };
        drain(&self.pool.create_options()?, &self.address)?;
        print_line(format!("drained {}, which can be stopped", self.address))
    }
}
