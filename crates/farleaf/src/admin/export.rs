//! The dump files to which a recovery exports the entries that it can neither keep nor prove obsolete.

use std::path::{Path, PathBuf};

use farleaf_tree::Entries;

use super::AdminError;
use super::dump::write_export;
use super::dump_format::DumpOrigin;

/// Writes each of `layers` to a new file in `directory`. Returns those files, after the ones that interrupted
/// runs of the same recovery have left there.
pub(super) fn write_layers(
    directory: &Path,
    pool_id: u64,
    loss_epoch: u64,
    layers: &[Entries],
) -> Result<Vec<PathBuf>, AdminError> {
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

#[cfg(test)]
mod tests {
    use std::fs::File;

    use super::*;
    use crate::admin::dump_format::DumpReader;

    fn create_layer(value: &[u8]) -> Entries {
        let mut entries = Entries::default();
        entries.push(b"key", value);
        entries
    }

    fn read_value(path: &PathBuf) -> Vec<u8> {
        let (mut reader, mut bytes) =
            (DumpReader::new(File::open(path).unwrap()).unwrap(), Vec::new());
        while reader.visit_block(|_, value| bytes.extend_from_slice(value)).unwrap() {}
        bytes
    }

    #[test]
    fn a_repeated_export_adds_files_and_lists_the_earlier_ones_of_its_loss() {
        let directory = tempfile::tempdir().unwrap();
        let export = |loss_epoch, values: &[&[u8]]| {
            let layers = Vec::from_iter(values.iter().map(|value| create_layer(value)));
            let paths = write_layers(directory.path(), 7, loss_epoch, &layers).unwrap();
            paths.iter().flat_map(read_value).collect::<Vec<_>>()
        };
        assert_eq!(export(0, &[]), b"");
        assert_eq!(export(0, &[b"a", b"b"]), b"ab");
        assert_eq!(export(0, &[b"c"]), b"abc");
        assert_eq!(export(0, &[]), b"abc");
        assert_eq!(export(9, &[b"d"]), b"d");
    }

    #[test]
    fn a_missing_directory_fails_only_an_export_with_entries() {
        let directory = tempfile::tempdir().unwrap().path().join("missing");
        assert!(write_layers(&directory, 7, 0, &[]).unwrap().is_empty());
        let error = write_layers(&directory, 7, 0, &[create_layer(b"a")]).unwrap_err();
        assert!(error.to_string().contains("missing/farleaf-export-"), "{error}");
    }
}
