"""Pools and images from before 0.5.0 are refused, and a dump carries over every entry."""

import os
from collections.abc import Iterator
from pathlib import Path

import pytest
from support import (
    assert_entries_equal,
    assert_lookups_equal,
    create_entries,
    get_refusal,
    reserve_addresses,
    run_memory_servers,
    write_entries,
)

from cluster import EXECUTABLE, Cluster, start_cluster

# By the version of their pool and wire formats.
OLD_EXECUTABLES = {version: Path(os.environ[f"FORMAT_{version}_EXECUTABLE"]) for version in (1, 2)}


def read_images(data_directory: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in data_directory.glob("*/image")}


@pytest.fixture
def addresses() -> Iterator[list[str]]:
    with reserve_addresses(3) as reserved:
        yield reserved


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
    expected = f"the peer has wire version 4, and this process has wire version {old_version}"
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
