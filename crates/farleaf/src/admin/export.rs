//! The dump files to which a recovery exports the entries that it can neither keep nor prove obsolete.

use std::io;
use std::path::{Path, PathBuf};

use farleaf_tree::Entries;

use super::AdminError;
use super::dump::write_export;
use super::dump_format::DumpOrigin;

fn format_prefix(pool_id: u64) -> String {
    format!("farleaf-export-{pool_id:016x}-")
}

/// Writes each of `layers` to a new file in `directory`. `loss_epoch` is that before the recovery.
pub(super) fn write_layers(
    directory: &Path,
    pool_id: u64,
    loss_epoch: u64,
    layers: &[Entries],
) -> Result<(), AdminError> {
    let origin = DumpOrigin { pool_id, loss_epoch, is_partial: true, ..DumpOrigin::default() };
    let get_path =
        |number| directory.join(format!("{}{loss_epoch}-{number}.dump", format_prefix(pool_id)));
    for (layer, path) in layers.iter().zip((1..).map(get_path).filter(|path| !path.exists())) {
        write_export(&path, &origin, layer.iter())?;
    }
    Ok(())
}

/// Returns the files of the pool in `directory` whose loss epoch is at least `first_epoch`, in the order of their creation.
pub(super) fn list_files(
    directory: &Path,
    pool_id: u64,
    first_epoch: u64,
) -> io::Result<Vec<PathBuf>> {
    let parse_name = |name: &str| {
        let numbers = name.strip_prefix(&format_prefix(pool_id))?.strip_suffix(".dump")?;
        let (epoch, number) = numbers.split_once('-')?;
        Some((epoch.parse::<u64>().ok()?, number.parse::<u64>().ok()?))
    };
    let mut files = Vec::new();
    for entry in directory.read_dir()? {
        let path = entry?.path();
        let numbers = path.file_name().and_then(|name| parse_name(name.to_str()?));
        files.extend(numbers.filter(|(epoch, _)| *epoch >= first_epoch).map(|it| (it, path)));
    }
    files.sort();
    Ok(files.into_iter().map(|(_, path)| path).collect())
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
            write_layers(directory.path(), 7, loss_epoch, &layers).unwrap();
            let paths = list_files(directory.path(), 7, loss_epoch).unwrap();
            paths.iter().flat_map(read_value).collect::<Vec<_>>()
        };
        assert_eq!(export(0, &[]), b"");
        assert_eq!(export(0, &[b"a", b"b"]), b"ab");
        assert_eq!(export(0, &[b"c"]), b"abc");
        assert_eq!(export(0, &[]), b"abc");
        assert_eq!(export(9, &[b"d"]), b"d");
        assert_eq!(export(0, &[]), b"abcd");
        assert!(list_files(directory.path(), 8, 0).unwrap().is_empty());
    }

    #[test]
    fn a_missing_directory_fails_only_an_export_with_entries() {
        let directory = tempfile::tempdir().unwrap().path().join("missing");
        write_layers(&directory, 7, 0, &[]).unwrap();
        let error = write_layers(&directory, 7, 0, &[create_layer(b"a")]).unwrap_err();
        assert!(error.to_string().contains("missing/farleaf-export-"), "{error}");
    }
}
