"""go-redis 9. These tests need `go`, and the library in GOPATH or from a Debian package."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest
import redis

from cluster import EXECUTABLE, TIMEOUT_SECONDS, Cluster, start_cluster

GO_PATH = Path(os.environ.get("GOPATH", "/usr/share/gocode"))

pytestmark = pytest.mark.skipif(
    not (shutil.which("go") and (GO_PATH / "src/github.com/redis/go-redis").is_dir()),
    reason=f"needs go, and go-redis 9 under {GO_PATH}",
)


@pytest.fixture(scope="module")
def program(tmp_path_factory: pytest.TempPathFactory) -> Path:
    root = tmp_path_factory.mktemp("go")
    directory = root / "src/go_redis"
    directory.mkdir(parents=True)
    shutil.copy(Path(__file__).with_name("go_redis.go"), directory)
    # Only in a directory with this file does GOPATH mode resolve an import that ends in /v9.
    (directory / "go.mod").write_text("module go_redis\n")
    environment = os.environ | {"GOPATH": f"{root}:{GO_PATH}", "GO111MODULE": "off"}
    subprocess.run(
        ["go", "build"], cwd=directory, env=environment, check=True, timeout=TIMEOUT_SECONDS
    )
    return directory / "go_redis"


def test_commands(cluster: Cluster, program: Path) -> None:
    lines = cluster.run_program(program, "commands").splitlines()
    assert lines.pop(-2).startswith("false ERR")
    expected = ["true", "false", "first", "[<nil> [key first]]", "1", "0"]
    assert lines == [f"{result} <nil>" for result in expected]


def test_a_pipeline_is_resent_only_if_none_of_its_writes_applies(program: Path) -> None:
    with start_cluster(None) as cluster:
        client, keys = cluster.connect_client(), [f"key:{index:06}" for index in range(100_000)]
        # These values leave too few shards empty for a reserve.
        for index in range(1000):
            client.set(f"large:{index}", bytes(60_000))
        commands = "".join(f"SET {key} {'x' * 100}\r\n" for key in keys)
        cluster.run_redis_tool("redis-cli", "--pipe", stdin=commands)
        # After a forced drain and an eviction, some shards have no backup and take no writes.
        cluster.run_program(EXECUTABLE, "drain", "--force", cluster.memory_servers.split(",")[-1])
        with cluster.pause_memory_servers(1):
            writable, blocked = partition_keys(client, keys[::1000])
            # A second run of the insert would report that the key exists.
            lines = cluster.run_program(program, "pipeline", blocked[0], writable[0]).splitlines()
            assert lines[1] == "true <nil>"
            assert lines[0].startswith("UNKNOWN this command was not applied")

            lines = cluster.run_program(program, "pipeline", *blocked[:2]).splitlines()
            assert ["TRYAGAIN" in line for line in lines] == [True, True]


def partition_keys(client: redis.Redis, keys: list[str]) -> tuple[list[str], list[str]]:
    """Delete `keys`, and return those that are absent now and those whose shard has no backup."""
    # The first rounds overlap the eviction and the copies.
    for _ in range(4):
        pipeline = client.pipeline(transaction=False)
        for key in keys:
            pipeline.delete(key)
        results = dict(zip(keys, pipeline.execute(raise_on_error=False), strict=True))
    blocked = [key for key in keys if isinstance(results[key], redis.RedisError)]
    return [key for key in keys if key not in blocked], blocked
