//! The file of a dump, which replaces its target only when it is complete.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::OpenOptionsExt as _;
use std::path::{Path, PathBuf};

use atomic_write_file::AtomicWriteFile;
use atomic_write_file::unix::OpenOptionsExt as _;
use tempfile::NamedTempFile;

/// A file that only its owner can read. Dropping it removes it.
pub(super) enum DumpTarget {
    /// It gets its name through `/proc`.
    Unnamed(AtomicWriteFile),
    Named {
        file: NamedTempFile,
        directory: File,
        path: PathBuf,
    },
}

impl DumpTarget {
    /// Creates the file that will replace the absolute `path`.
    pub(super) fn create(path: PathBuf) -> io::Result<Self> {
        if !Path::new("/proc/self/fd").exists() {
            return Self::create_named(path);
        }
        let mut options = AtomicWriteFile::options();
        options.preserve_mode(false).preserve_owner(false).mode(0o600).open(path).map(Self::Unnamed)
    }

    fn create_named(path: PathBuf) -> io::Result<Self> {
        let parent = path.parent().expect("the absolute path of a file has a parent");
        Ok(Self::Named {
            file: NamedTempFile::new_in(parent)?,
            directory: File::open(parent)?,
            path,
        })
    }

    pub(super) fn as_file(&self) -> &File {
        match self {
            Self::Unnamed(file) => file.as_file(),
            Self::Named { file, .. } => file.as_file(),
        }
    }

    /// Replaces the target durably. The caller has synced the file.
    pub(super) fn commit(self) -> io::Result<()> {
        match self {
            Self::Unnamed(file) => file.commit(),
            Self::Named { file, directory, path } => {
                file.persist(path)?;
                directory.sync_all()
            }
        }
    }
}

/// Returns the absolute path to rename a finished dump to. A rename would replace a symbolic link or
/// a device instead of writing to it.
pub(super) fn resolve_target(path: &Path) -> io::Result<PathBuf> {
    match require_regular_file(path) {
        Ok(()) => path.canonicalize(),
        Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
        // The volume of its target may not be mounted.
        Err(_) if path.is_symlink() => {
            Err(io::Error::other("the target of the symbolic link does not exist"))
        }
        // `Path` ignores the `/` or `/.` at the end of the name of a directory.
        Err(error) => match path.file_name() {
            Some(name) if path.as_os_str().as_bytes().ends_with(name.as_bytes()) => {
                std::path::absolute(path)
            }
            _ => Err(error),
        },
    }
}

pub(super) fn require_regular_file(path: &Path) -> io::Result<()> {
    if path.metadata()?.is_file() { Ok(()) } else { Err(io::Error::other("not a regular file")) }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::io::Write;
    use std::os::unix::fs::MetadataExt;

    use super::*;

    #[test]
    fn a_named_file_replaces_its_target_only_in_the_commit() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("index.dump");
        fs::write(&path, "old").unwrap();
        for (is_committed, expected) in [(false, "old"), (true, "new")] {
            let target = DumpTarget::create_named(path.clone()).unwrap();
            target.as_file().write_all(b"new").unwrap();
            if is_committed {
                target.commit().unwrap()
            } else {
                drop(target)
            }
            assert_eq!(fs::read_to_string(&path).unwrap(), expected);
            assert_eq!(fs::read_dir(&directory).unwrap().count(), 1);
        }
        assert_eq!(path.metadata().unwrap().mode() & 0o777, 0o600);
    }
}
