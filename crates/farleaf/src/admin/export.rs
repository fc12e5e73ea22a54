//! The dump files to which a recovery exports the entries that it can neither keep nor prove obsolete.

use std::path::{Path, PathBuf};

use farleaf_pool::cluster::Configuration;
use farleaf_tree::Entries;

use super::AdminError;
use super::dump::write_export;
use super::dump_format::DumpOrigin;

/// Writes each of `layers` to a new file in `directory`. Returns those files, after the ones that interrupted
/// runs of the same recovery have left there.
pub(super) fn write_layers(
    directory: &Path,
    configuration: &Configuration,
    layers: &[Entries],
) -> Result<Vec<PathBuf>, AdminError> {
    let (pool_id, loss_epoch) = (configuration.pool_id, configuration.salvage_epoch.0);
    let origin = DumpOrigin { pool_id, loss_epoch, is_partial: true, ..DumpOrigin::default() };
    let get_path = |number| {
        directory.join(format!("farleaf-export-{pool_id:016x}-{loss_epoch}-{number}.dump"))
    };
    let (mut paths, mut layers) = (Vec::new(), layers.iter());
    for path in (1..).map(get_path) {
        if !path.exists() {
            let Some(layer) = layers.next() else { break };
            write_export(&path, &origin, layer.iter())?;
        }
        paths.push(path);
    }
    Ok(paths)
}
