//! Secrets, which come from a file or the environment and never from process arguments.

use std::env;
use std::fs::File;
use std::io::Read;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use farleaf::TOKEN_VARIABLE;
use farleaf_fabric::Token;
use farleaf_resp::Users;

const MAX_SECRET_BYTES: u64 = 4096;
const MAX_USERS_FILE_BYTES: u64 = 1 << 20;

#[derive(Debug, Args)]
pub(crate) struct TokenArguments {
    /// A file with the secret of the pool [default: the value of FARLEAF_TOKEN]
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
}

impl TokenArguments {
    pub(crate) fn read_token(&self) -> Result<Option<Token>> {
        read_secret(self.token_file.as_deref(), TOKEN_VARIABLE)
    }
}

/// Returns the content of `file` if it is given, and otherwise the value of `variable`.
pub(crate) fn read_secret(file: Option<&Path>, variable: &str) -> Result<Option<Token>> {
    match file {
        Some(path) => read_secret_file(path).map(Some),
        None => Ok(env::var_os(variable).and_then(|value| Token::new(value.into_vec()))),
    }
}

pub(crate) fn read_secret_file(path: &Path) -> Result<Token> {
    read_text_file(path, MAX_SECRET_BYTES)
        .and_then(|bytes| Token::new(bytes).context("the file is empty"))
        .with_context(|| format!("cannot read a secret from {}", path.display()))
}

pub(crate) fn read_users_file(path: &Path) -> Result<Users> {
    read_text_file(path, MAX_USERS_FILE_BYTES)
        .and_then(|bytes| Ok(str::from_utf8(&bytes)?.parse()?))
        .with_context(|| format!("cannot read the users from {}", path.display()))
}

fn read_text_file(path: &Path, max_bytes: u64) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    File::open(path)?.take(max_bytes + 1).read_to_end(&mut bytes)?;
    ensure!(bytes.len() as u64 <= max_bytes, "the file exceeds {max_bytes} bytes");
    ensure!(!bytes.contains(&0), "the file holds a zero byte; save it as UTF-8 text");
    Ok(bytes)
}
