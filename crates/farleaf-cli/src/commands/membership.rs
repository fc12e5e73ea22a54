//! `farleaf init`, `add`, `drain` and `apply-zones`

use anyhow::Result;
use bytesize::ByteSize;
use clap::Args;
use farleaf::Options;
use farleaf::admin::{self, LossEffect};

use super::status::describe_loss;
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
        let zones = match status.zones.len() {
            0 => String::new(),
            zone_count => format!(" in {zone_count} zones"),
        };
        print_line(format!(
            "formatted {server_count} memory servers{zones}, with {capacity} for both copies"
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
            print_line(format!("added {address} and drained {old_address}, which can be stopped"))?;
        } else {
            admin::add_server(&options, &address)?;
            print_line(format!("added {address}"))?;
        }
        warn_of_zone_losses(&options);
        Ok(())
    }
}

#[derive(Debug, Args)]
pub(crate) struct DrainArguments {
    /// A member or an evicted server, as `farleaf status` names it
    #[arg(value_name = "ADDR", value_parser = parse_address)]
    address: String,
    /// Drain even if the loss of another server or of a zone would then stop writes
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

#[derive(Debug, Args)]
pub(crate) struct ApplyZonesArguments {
    #[command(flatten)]
    pool: PoolArguments,
}

impl ApplyZonesArguments {
    pub(crate) fn run(self) -> Result<()> {
        let options = self.pool.create_options()?;
        admin::apply_zones(&options)?;
        let status = admin::get_status(&options)?;
        print_line(match status.zones.len() {
            0 => "no memory server runs with --zone, so the pool has no zones".to_owned(),
            count => format!(
                "the pool has {count} zones, and {} for both copies",
                ByteSize(status.capacity_bytes)
            ),
        })?;
        warn_of_zone_losses(&options);
        Ok(())
    }
}

/// Logs each zone whose loss the pool would not tolerate. The command has succeeded, so nothing here fails it.
fn warn_of_zone_losses(options: &Options) {
    let zones = admin::estimate_status(options).map(|status| status.zones).unwrap_or_default();
    for zone in zones.iter().filter(|zone| zone.if_lost != LossEffect::Tolerated) {
        tracing::warn!(
            "if zone {} is lost: {}. Add memory servers to the other zones",
            zone.name,
            describe_loss(zone.if_lost)
        );
    }
}
