"""A pool of version 0.4.1 is refused with the migration steps, and those carry over every entry."""

import os
import random
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster import EXECUTABLE, TIMEOUT_SECONDS, Cluster, create_environment, start_cluster

OLD_EXECUTABLE = Path(os.environ["OLD_EXECUTABLE"])
MAX_KEY_BYTES = 256
MAX_VALUE_BYTES = 65_536
# Both sides of the largest inline value, and of one and two overflow nodes.
VALUE_LENGTHS = [0, 1, *range(1020, 1030), *range(3700, 4100, 25), 8192, MAX_VALUE_BYTES]

Entries = dict[bytes, bytes]


def create_entries() -> Entries:
    generator = random.Random(1)
    entries = {b"": b"", b"\xff" * MAX_KEY_BYTES: b"\xff" * MAX_VALUE_BYTES}
    entries |= {bytes([byte]): bytes([byte, 13, 10, 0]) for byte in range(256)}
    entries |= {bytes(length): bytes(length) for length in range(2, MAX_KEY_BYTES + 1)}
    for key_length in (8, 100, MAX_KEY_BYTES):
        entries |= {generator.randbytes(key_length): generator.randbytes(n) for n in VALUE_LENGTHS}
    for index in range(2_000):
        entries[b"p" * (MAX_KEY_BYTES - 2) + index.to_bytes(2)] = generator.randbytes(index % 300)
        entries[generator.randbytes(generator.randint(2, MAX_KEY_BYTES))] = b"random"
    for index in range(30_000):
        key = (index % 7).to_bytes(2) + (1_000 * index).to_bytes(8) + generator.randbytes(8)
        entries[key] = generator.randbytes(16)
    return entries


def list_batches(entries: Entries) -> Iterator[list[tuple[bytes, bytes]]]:
    items = list(entries.items())
    return (items[start : start + 200] for start in range(0, len(items), 200))


def write_entries(cluster: Cluster, entries: Entries) -> None:
    pipeline = cluster.connect_client().pipeline(transaction=False)
    for batch in list_batches(entries):
        for key, value in batch:
            pipeline.set(key, value)
        assert all(pipeline.execute())


def assert_entries_equal(cluster: Cluster, executable: Path, expected: Entries) -> None:
    """Compare every entry by a scan and by a lookup, and verify the structure."""
    lines = cluster.run_program(executable, "scan", "--key-format=hex", "--value-format=hex")
    scanned = [tuple(map(bytes.fromhex, line.split("\t"))) for line in lines.splitlines()]
    assert scanned == sorted(expected.items())
    client = cluster.connect_client()
    for batch in list_batches(expected):
        assert client.mget([key for key, _ in batch]) == [value for _, value in batch]
    cluster.run_program(executable, "check")


def get_refusal(cluster: Cluster, executable: Path, arguments: str, directory: Path) -> str:
    member = cluster.memory_servers.split(",")[0]
    process = subprocess.run(
        [str(executable), *arguments.format(member=member).split()],
        cwd=directory,
        env=create_environment(FARLEAF_MEMORY=cluster.memory_servers),
        capture_output=True,
        text=True,
        timeout=TIMEOUT_SECONDS,
    )
    assert process.returncode == 1, process.stderr
    return process.stderr


@pytest.fixture(scope="module")
def old_cluster() -> Iterator[Cluster]:
    with start_cluster(None, OLD_EXECUTABLE) as cluster:
        write_entries(cluster, create_entries())
        yield cluster


@pytest.mark.parametrize(
    "arguments",
    [
        "serve --listen 127.0.0.1:0",
        "init",
        "status",
        "check",
        "dump index.dump",
        "get key",
        "put key value",
        "scan",
        "delete --all",
        "recover --accept-loss",
        "add {member}",
        "drain {member}",
    ],
)
def test_an_old_pool_is_refused_with_the_steps(
    old_cluster: Cluster, arguments: str, tmp_path: Path
) -> None:
    message = get_refusal(old_cluster, EXECUTABLE, arguments, tmp_path)
    assert "`farleaf dump FILE` with their executable" in message
    assert "`farleaf restore FILE` with this version" in message
    assert list(tmp_path.iterdir()) == []


def test_the_old_version_refuses_a_new_pool(tmp_path: Path) -> None:
    with start_cluster(None) as cluster:
        for arguments in ("init", "status", "put key value", "serve --listen 127.0.0.1:0"):
            message = get_refusal(cluster, OLD_EXECUTABLE, arguments, tmp_path)
            assert "the peer has wire version 3, and this process has wire version 1" in message


def test_dump_and_restore_carry_every_entry_both_ways(old_cluster: Cluster, tmp_path: Path) -> None:
    expected, path = create_entries(), tmp_path / "index.dump"
    old_cluster.run_program(OLD_EXECUTABLE, "dump", path)
    with start_cluster(None) as cluster:
        cluster.run_program(EXECUTABLE, "restore", path)
        assert_entries_equal(cluster, EXECUTABLE, expected)
        cluster.run_program(EXECUTABLE, "dump", path)
    with start_cluster(None, OLD_EXECUTABLE) as cluster:
        cluster.run_program(OLD_EXECUTABLE, "restore", path)
        assert_entries_equal(cluster, OLD_EXECUTABLE, expected)
