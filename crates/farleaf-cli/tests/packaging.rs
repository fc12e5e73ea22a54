//! The contents of the published crates.

use std::fs;
use std::path::Path;

#[test]
fn each_published_crate_has_the_licenses_and_a_readme() {
    for entry in fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("..")).unwrap() {
        let directory = entry.unwrap().path();
        let manifest = fs::read_to_string(directory.join("Cargo.toml")).unwrap();
        for name in ["LICENSE-APACHE", "LICENSE-MIT", "README.md"] {
            let path = directory.join(name);
            assert!(path.is_file() || manifest.contains("publish = false"), "{path:?} is missing");
        }
    }
}
