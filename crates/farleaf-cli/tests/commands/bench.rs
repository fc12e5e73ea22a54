//! What `farleaf bench` writes to, and what it refuses.

use crate::support::{CommandAssertions, Pool, create_command};

#[test]
fn bench_ignores_the_pool_of_the_environment() {
    let pool = Pool::start(3);
    let options = ["--entries=2000", "--rate=500", "--duration=100ms", "--write-timeout=60s"];
    let mut local = pool.create_command(&["bench", "--compute-servers=1", "--warmup=0s"]);
    local.args(options).expect_success();
    let directory = tempfile::tempdir().unwrap();
    let mut process = pool.create_command(&["bench", "process", "--phase=load"]);
    process.args(["--process-index=0", "--process-count=1"]).args(options);
    process.arg("--output").arg(directory.path().join("load")).expect_failure(2, "--memory");
    assert_eq!(pool.run(&["scan", "--count"]).trim(), "0");
}

#[test]
fn bench_refuses_a_retention_that_outpaces_its_range_deletes() {
    create_command(&["bench", "--keep=1e-300"]).expect_failure(2, "--keep is 1e-300");
}
