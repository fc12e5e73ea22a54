"""The programs of this release and of the previous one share a pool of format level 4."""

import os
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest
from support import get_refusal, reserve_addresses, run_memory_servers, scan_entries, write_entries
from test_in_place import get_status, run_compute_server

from cluster import EXECUTABLE, Cluster

OLD_EXECUTABLE = Path(os.environ["FORMAT_4_EXECUTABLE"])
# The old release is built without optimization.
SERVE_OPTIONS = ("--timeout", "30s")


@contextmanager
def start_mixed_pool(directory: Path, *options: str) -> Iterator[tuple[Cluster, Cluster]]:
    """Return a compute server of the old release and one of this, on memory servers of both."""
    with (
        reserve_addresses(4) as addresses,
        run_memory_servers(OLD_EXECUTABLE, addresses[:2], directory, *options),
        run_memory_servers(EXECUTABLE, addresses[2:], directory, *options),
    ):
        pool = Cluster(",".join(addresses), 0, None, 0)
        pool.run_program(OLD_EXECUTABLE, "init")
        with (
            run_compute_server(OLD_EXECUTABLE, pool, options=SERVE_OPTIONS) as old_server,
            run_compute_server(EXECUTABLE, pool, options=SERVE_OPTIONS) as new_server,
        ):
            yield old_server, new_server


def test_both_releases_insert_into_one_leaf(tmp_path: Path) -> None:
    def insert_keys(writer: int, server: Cluster) -> list[bytes]:
        keys = [b"event:%09d:%d" % (index, writer) for index in range(5_000)]
        pipeline = server.connect_client(retry=None).pipeline(transaction=False)
        for start in range(0, len(keys), 50):
            for key in keys[start : start + 50]:
                pipeline.set(key, key, nx=True)
            assert pipeline.execute() == [True] * 50
        return keys

    with start_mixed_pool(tmp_path, "--no-save") as servers, ThreadPoolExecutor(8) as executor:
        keys = [key for keys in executor.map(insert_keys, range(8), servers * 4) for key in keys]
        assert scan_entries(servers[0], EXECUTABLE) == [(key, key) for key in sorted(keys)]


def test_a_write_of_the_old_release_does_not_tear_a_batch(tmp_path: Path) -> None:
    with start_mixed_pool(tmp_path, "--no-save", "--latency", "3ms") as (old_server, new_server):
        write_entries(new_server, {b"key%05d" % index: b"0" for index in range(10_000)})
        writer, owner = (server.connect_client(retry=None) for server in (old_server, new_server))
        pairs = [
            (b"key%05d" % index, b"key%05d" % (5_000 + index)) for index in range(0, 5_000, 100)
        ]
        with ThreadPoolExecutor(1) as executor:
            for first, second in pairs:
                assert owner.mget(first, second) == writer.mget(first, second) == [b"0", b"0"]
                transaction = owner.pipeline()
                transaction.incr(first)
                transaction.incr(second)
                result = executor.submit(transaction.execute)
                while not result.done():
                    writer.incr(second, 0)
                assert result.result() == [1, 1]
        assert [owner.mget(pair) for pair in pairs] == [[b"1", b"1"]] * len(pairs)


@pytest.mark.parametrize("executable", [OLD_EXECUTABLE, EXECUTABLE], ids=["old", "new"])
def test_each_release_takes_snapshots_of_both(executable: Path, tmp_path: Path) -> None:
    with start_mixed_pool(tmp_path, "--no-save") as servers:
        server = servers[executable == EXECUTABLE]
        client = server.connect_client()
        client.set("key", "value")
        assert client.execute_command("SNAPSHOT", "CREATE")
        assert "1 entr" in server.run_program(executable, "dump", tmp_path / "index.dump")
        assert "level 5" in get_refusal(server, EXECUTABLE, "upgrade", tmp_path)


def test_a_data_directory_of_level_4_opens_before_and_after_the_upgrade(tmp_path: Path) -> None:
    with reserve_addresses(3) as addresses:
        entries = {b"key%05d" % index: b"v" * (index % 2_000) for index in range(3_000)}
        with run_memory_servers(OLD_EXECUTABLE, addresses, tmp_path) as pool:
            pool.run_program(OLD_EXECUTABLE, "init")
            with run_compute_server(OLD_EXECUTABLE, pool, options=SERVE_OPTIONS) as server:
                write_entries(server, entries)
                assert server.connect_client().mset({b"first": b"1", b"last": b"2"})
        entries |= {b"first": b"1", b"last": b"2"}
        with run_memory_servers(EXECUTABLE, addresses, tmp_path) as pool:
            for level in (4, 5):
                assert get_status(pool, EXECUTABLE)["format_level"] == level
                assert scan_entries(pool, EXECUTABLE) == sorted(entries.items())
                pool.run_program(EXECUTABLE, "check")
                pool.run_program(EXECUTABLE, "upgrade")
            assert "level 5" in get_refusal(pool, OLD_EXECUTABLE, "get first", tmp_path)
