//! A copy of the list of lost ranges, for the recovery after a further loss that destroys the list in the pool.
//!
//! The file is the list as the pool stores it, followed by its SHA-256. Its name identifies one record of one pool.

use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::{fs, path};

use farleaf_membership::LossRecord;
use sha2::{Digest, Sha256};

use super::dump_target::DumpTarget;

pub(super) struct LossListFile(pub(super) PathBuf);

fn format_prefix(pool_id: u64) -> String {
    format!("farleaf-lost-{pool_id:016x}-")
}

impl LossListFile {
    pub(super) fn new(directory: &Path, pool_id: u64, loss_epoch: u64, record: LossRecord) -> Self {
        let name = format!("{}{loss_epoch}-{:x}.list", format_prefix(pool_id), record.head_word);
        Self(directory.join(name))
    }

    /// Removes the copies of all lists of a pool that has none any more.
    pub(super) fn remove_all(directory: &Path, pool_id: u64) -> io::Result<()> {
        for entry in directory.read_dir()? {
            let path = entry?.path();
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            if name.starts_with(&format_prefix(pool_id)) && name.ends_with(".list") {
                fs::remove_file(path)?;
            }
        }
        Ok(())
    }

    pub(super) fn write_list(&self, list: &[u8]) -> io::Result<()> {
        let target = DumpTarget::create(path::absolute(&self.0)?)?;
        target.as_file().write_all(&[list, &Sha256::digest(list)].concat())?;
        target.as_file().sync_all()?;
        target.commit()
    }

    pub(super) fn read_list(&self) -> io::Result<Vec<u8>> {
        let bytes = fs::read(&self.0)?;
        match bytes.split_last_chunk::<32>() {
            Some((list, digest)) if Sha256::digest(list)[..] == digest[..] => Ok(list.to_vec()),
            _ => Err(io::Error::new(ErrorKind::InvalidData, "the checksum does not match")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_intact_copy_of_the_same_record_is_read() {
        let directory = tempfile::tempdir().unwrap();
        let open_file = |head_word| {
            LossListFile::new(directory.path(), 7, 9, LossRecord { head_word, range_count: 1 })
        };
        let file = open_file(5);
        file.write_list(b"list").unwrap();
        assert_eq!(file.read_list().unwrap(), b"list");
        assert!(open_file(6).read_list().is_err());
        fs::write(&file.0, &fs::read(&file.0).unwrap()[1..]).unwrap();
        assert!(file.read_list().is_err());
    }
}
