//! `farleaf upgrade`

use anyhow::Result;
use clap::Args;
use farleaf::admin;

use crate::output::print_line;
use crate::pool::PoolArguments;

#[derive(Debug, Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    pool: PoolArguments,
}

impl Arguments {
    pub(crate) fn run(self) -> Result<()> {
        let level = admin::upgrade_pool(&self.pool.create_options()?)?;
        print_line(format!("the pool has format level {level}, the highest of this release"))
    }
}
