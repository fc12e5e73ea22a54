"""Pools and images of earlier releases are refused, and the migration carries over every entry."""

import os
import random
import socket
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

from cluster import EXECUTABLE, TIMEOUT_SECONDS, Cluster, create_environment, start_cluster

# By the version of their pool and wire formats.
OLD_EXECUTABLES = {version: Path(os.environ[f"FORMAT_{version}_EXECUTABLE"]) for version in (1, 2)}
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
    """Compare every entry by a scan, and verify the structure."""
    lines = cluster.run_program(executable, "scan", "--key-format=hex", "--value-format=hex")
    scanned = [tuple(map(bytes.fromhex, line.split("\t"))) for line in lines.splitlines()]
    assert scanned == sorted(expected.items())
    cluster.run_program(executable, "check")


def assert_lookups_equal(cluster: Cluster, expected: Entries) -> None:
    client = cluster.connect_client()
    for batch in list_batches(expected):
        assert client.mget([key for key, _ in batch]) == [value for _, value in batch]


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


@contextmanager
def run_memory_servers(
    executable: Path, addresses: list[str], data_directory: Path
) -> Iterator[Cluster]:
    """Start a server at each address, and stop all gracefully at the end. There is no RESP port."""
    with ExitStack() as stack:
        for address in addresses:
            arguments = ["--listen", address, "--capacity", "64MiB", "--threads", "1"]
            process = subprocess.Popen(
                [str(executable), "memory", *arguments, "--data-dir", str(data_directory)],
                env=create_environment(),
                stdout=subprocess.PIPE,
                text=True,
            )
            stack.enter_context(process)
            stack.callback(process.terminate)
            assert process.stdout is not None
            assert address in process.stdout.readline()
        yield Cluster(",".join(addresses), 0, None, 0)


def read_images(data_directory: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in data_directory.glob("*/image")}


@pytest.fixture
def addresses() -> Iterator[list[str]]:
    """Reserve three ports with sockets that do not listen."""
    with ExitStack() as stack:
        sockets = [stack.enter_context(socket.socket()) for _ in range(3)]
        for reservation in sockets:
            reservation.bind(("127.0.0.1", 0))
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        yield [f"127.0.0.1:{reservation.getsockname()[1]}" for reservation in sockets]


@pytest.fixture(scope="module", params=OLD_EXECUTABLES, ids="format-{}".format)
def old_version(request: pytest.FixtureRequest) -> int:
    return int(request.param)


@pytest.fixture(scope="module")
def old_cluster(old_version: int) -> Iterator[Cluster]:
    with start_cluster(None, OLD_EXECUTABLES[old_version]) as cluster:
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


def test_the_old_version_refuses_a_new_pool(old_version: int, tmp_path: Path) -> None:
    expected = f"the peer has wire version 3, and this process has wire version {old_version}"
    with start_cluster(None) as cluster:
        for arguments in ("init", "status", "put key value", "serve --listen 127.0.0.1:0"):
            message = get_refusal(cluster, OLD_EXECUTABLES[old_version], arguments, tmp_path)
            assert expected in message


def test_dump_and_restore_carry_every_entry_both_ways(
    old_version: int, old_cluster: Cluster, tmp_path: Path
) -> None:
    expected, path = create_entries(), tmp_path / "index.dump"
    old_executable = OLD_EXECUTABLES[old_version]
    old_cluster.run_program(old_executable, "dump", path)
    with start_cluster(None) as cluster:
        cluster.run_program(EXECUTABLE, "restore", path)
        assert_entries_equal(cluster, EXECUTABLE, expected)
        assert_lookups_equal(cluster, expected)
        cluster.run_program(EXECUTABLE, "dump", "--overwrite", "--format-version", "1", path)
    with start_cluster(None, old_executable) as cluster:
        cluster.run_program(old_executable, "restore", path)
        assert_entries_equal(cluster, old_executable, expected)
        assert_lookups_equal(cluster, expected)


def test_repeated_upgrades_on_the_same_ports_keep_the_images_and_revive_no_key(
    addresses: list[str], tmp_path: Path
) -> None:
    """Only releases from format 2 on save images."""
    expected, path = create_entries(), tmp_path / "index.dump"
    with start_cluster(None) as source:
        write_entries(source, expected)
        source.run_program(EXECUTABLE, "dump", "--format-version", "1", path)
    steps = [(OLD_EXECUTABLES[2], EXECUTABLE), (EXECUTABLE, OLD_EXECUTABLES[2])] * 2
    for index, (executable, next_executable) in enumerate(steps):
        directory = tmp_path / f"data-{index}"
        with run_memory_servers(executable, addresses, directory) as cluster:
            cluster.run_program(executable, "init")
            cluster.run_program(executable, "restore", path)
            assert_entries_equal(cluster, executable, expected)
            cluster.run_program(executable, "delete", "abcd"[index])
            del expected["abcd"[index].encode()]
            options = ["--overwrite", "--format-version", "1"] if executable == EXECUTABLE else []
            cluster.run_program(executable, "dump", *options, path)

        images = read_images(directory)
        assert len(images) == len(addresses)
        arguments = f"memory --listen {{member}} --capacity 64MiB --data-dir {directory.name}"
        message = get_refusal(cluster, next_executable, arguments, tmp_path)
        assert "the image has version" in message
        if next_executable == EXECUTABLE:
            assert "`farleaf dump FILE` with that executable" in message
            assert "`farleaf restore FILE` with this version" in message
        assert read_images(directory) == images
        with run_memory_servers(executable, addresses, directory) as cluster:
            assert_entries_equal(cluster, executable, expected)
