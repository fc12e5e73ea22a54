//! Where memory servers keep their images.

use std::path::PathBuf;

use clap::Args;
use farleaf_launcher::DATA_DIRECTORY_VARIABLE;

const DEFAULT_DIRECTORY: &str = "farleaf-data";

#[derive(Debug, Args)]
pub(crate) struct DataDirectoryArguments {
    /// A memory server makes every write durable under DIR/PORT, and its next start resumes from
    /// there, also after a crash [default: the value of FARLEAF_DATA_DIR, or else ./farleaf-data]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// Use no disk: start empty, and lose the memory on exit
    #[arg(long)]
    no_save: bool,
}

impl DataDirectoryArguments {
    /// Returns `None` for `--no-save`.
    pub(crate) fn get_path(&self) -> Option<PathBuf> {
        let variable = std::env::var_os(DATA_DIRECTORY_VARIABLE).filter(|value| !value.is_empty());
        let path = self.data_dir.clone().or(variable.map(PathBuf::from));
        (!self.no_save).then(|| path.unwrap_or_else(|| DEFAULT_DIRECTORY.into()))
    }
}
