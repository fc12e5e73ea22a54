//! `farleaf bench`

use std::process::ExitCode;

use anyhow::Result;
use clap::Args;
use farleaf_fabric::Token;

use crate::secrets::TokenArguments;

#[derive(Debug, Args)]
#[command(mut_arg("token_file", |argument| argument.global(true)))]
pub(crate) struct Arguments {
    #[command(flatten)]
    token: TokenArguments,
    #[command(flatten)]
    bench: farleaf_bench::Arguments,
}

impl Arguments {
    pub(crate) fn handles_signals(&self) -> bool {
        self.bench.handles_signals()
    }

    pub(crate) fn run(self) -> Result<ExitCode> {
        self.bench.run(self.token.read_token()?.as_ref().map(Token::expose_secret))
    }
}
