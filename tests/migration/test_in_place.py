"""The data directory of 0.5.0 opens in place with every entry, before and after an upgrade."""

import json
import os
import re
import signal
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import replace
from pathlib import Path
from threading import Thread
from typing import IO, Any

import pytest
import redis
from support import (
    Entries,
    assert_entries_equal,
    assert_lookups_equal,
    create_entries,
    get_refusal,
    reserve_addresses,
    run_memory_servers,
    scan_entries,
    write_entries,
)

from cluster import EXECUTABLE, TIMEOUT_SECONDS, Cluster, create_environment, start_cluster

OLD_EXECUTABLE = Path(os.environ["FORMAT_3_EXECUTABLE"])
# Writes to these keys may be in flight when the old compute server is killed.
BUSY_PREFIX = b"busy:"


def get_status(cluster: Cluster, executable: Path) -> Any:
    return json.loads(cluster.run_program(executable, "status", "--json"))


def wait_until(condition: Callable[[], bool], interval_seconds: float = 0.05) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, "the condition was not met within the timeout"
        time.sleep(interval_seconds)


@contextmanager
def run_compute_server(
    executable: Path, pool: Cluster, log_file: IO[bytes] | None = None, options: Sequence[str] = ()
) -> Iterator[Cluster]:
    with (
        reserve_addresses(1) as [address],
        subprocess.Popen(
            [str(executable), "serve", "--listen", address, "--threads", "2", *options],
            env=create_environment(FARLEAF_MEMORY=pool.memory_servers),
            stdout=subprocess.PIPE,
            stderr=log_file,
            text=True,
        ) as process,
    ):
        try:
            assert process.stdout is not None
            assert address in process.stdout.readline()
            yield Cluster(pool.memory_servers, int(address.split(":")[1]), None, process.pid)
        finally:
            process.terminate()


def write_pool(addresses: list[str], directory: Path) -> Entries:
    with run_memory_servers(OLD_EXECUTABLE, addresses, directory) as pool:
        pool.run_program(OLD_EXECUTABLE, "init")
        with run_compute_server(OLD_EXECUTABLE, pool) as server:
            write_entries(server, create_entries())
    return create_entries()


def kill_during_writes(
    server: Cluster, prefix: bytes, action: Callable[[], None] = lambda: None
) -> Entries:
    """Kill the compute server after `action` under inserts, and return the acknowledged ones."""
    acknowledged: Entries = {}

    def insert_keys(writer: int) -> None:
        pipeline = server.connect_client(retry=None).pipeline(transaction=False)
        with suppress(redis.ConnectionError):
            for start in range(0, 10**9, 50):
                keys = [prefix + b"%09d:%d" % (start + index, writer) for index in range(50)]
                for key in keys:
                    pipeline.set(key, key)
                replies = zip(keys, pipeline.execute(raise_on_error=False), strict=True)
                acknowledged.update({key: key for key, reply in replies if reply is True})

    threads = [Thread(target=insert_keys, args=[writer]) for writer in range(4)]
    for thread in threads:
        thread.start()
    wait_until(lambda: len(acknowledged) > 5_000)
    action()
    os.kill(server.process_id, signal.SIGKILL)
    for thread in threads:
        thread.join()
    return acknowledged


def write_pool_with_locks(addresses: list[str], directory: Path) -> Entries:
    expected = write_pool(addresses, directory)
    with run_memory_servers(OLD_EXECUTABLE, addresses, directory) as pool:
        for attempt in range(20):
            with run_compute_server(OLD_EXECUTABLE, pool) as server:
                expected |= kill_during_writes(server, BUSY_PREFIX + b"%d:" % attempt)
            if json.loads(pool.run_program(OLD_EXECUTABLE, "check", "--json"))["locked_nodes"] > 0:
                return expected
    pytest.fail("no killed compute server has left a lock")


def write_degraded_pool(addresses: list[str], directory: Path) -> Entries:
    """Stop the pool while the shards of an evicted member have one copy."""
    expected = write_pool(addresses, directory)
    with run_memory_servers(OLD_EXECUTABLE, addresses[1:], directory) as pool:
        with run_memory_servers(OLD_EXECUTABLE, addresses[:1], directory):
            pool.run_program(OLD_EXECUTABLE, "status")
        # The command evicts the stopped member, and exits before the copies are complete.
        pool.run_program(OLD_EXECUTABLE, "put", "degraded", "value")
        status = get_status(pool, OLD_EXECUTABLE)
        assert status["evicted_servers"] == addresses[:1]
        assert status["degraded_shards"] > 0
    return expected | {b"degraded": b"value"}


@pytest.mark.parametrize("write", [write_pool, write_pool_with_locks, write_degraded_pool])
def test_a_data_directory_opens_before_and_after_the_upgrade(
    write: Callable[[list[str], Path], Entries], tmp_path: Path
) -> None:
    with reserve_addresses(4) as addresses:
        expected = write(addresses, tmp_path)
        with (
            run_memory_servers(EXECUTABLE, addresses, tmp_path) as pool,
            run_compute_server(EXECUTABLE, pool) as server,
        ):
            assert get_status(pool, EXECUTABLE)["format_level"] == 3
            found = scan_entries(pool, EXECUTABLE)
            expected |= {key: key for key, _ in found if key.startswith(BUSY_PREFIX)}
            assert_entries_equal(pool, EXECUTABLE, expected)
            client = server.connect_client()
            with pytest.raises(redis.ResponseError, match="farleaf upgrade"):
                client.incr("count")
            with pytest.raises(redis.ResponseError, match="farleaf upgrade"):
                client.mset({"count": 7, "other": 7})
            for level in (3, 5):
                new_entries = {b"level %d:%d" % (level, index): b"new" for index in range(2_000)}
                write_entries(server, new_entries)
                expected |= new_entries
                assert "level 5" in pool.run_program(EXECUTABLE, "upgrade")
                assert_entries_equal(pool, EXECUTABLE, expected)
                assert_lookups_equal(server, expected)
            assert client.msetnx({"count": 7, "other": 7})
            expected |= {b"count": b"7", b"other": b"7"}

            def has_all_copies() -> bool:
                status = get_status(pool, EXECUTABLE)
                return (len(status["memory_servers"]), status["degraded_shards"]) == (4, 0)

            wait_until(has_all_copies)
        with run_memory_servers(EXECUTABLE, addresses, tmp_path) as pool:
            assert get_status(pool, EXECUTABLE)["format_level"] == 5
            assert_entries_equal(pool, EXECUTABLE, expected)


def interrupt_command(
    pool: Cluster, arguments: list[str], change: str, delay_seconds: float, log_path: Path
) -> Entries:
    """Kill an old command and an old compute server `delay_seconds` after `change` was chosen."""

    def run_command() -> None:
        with subprocess.Popen(
            [str(OLD_EXECUTABLE), *arguments, "--log-level=info"],
            env=create_environment(FARLEAF_MEMORY=pool.memory_servers),
            stderr=log_file,
        ) as process:
            wait_until(lambda: f"change={change}" in log_path.read_text(), interval_seconds=0.001)
            time.sleep(delay_seconds)
            process.kill()

    with (
        log_path.open("ab") as log_file,
        run_compute_server(OLD_EXECUTABLE, pool, log_file) as server,
    ):
        return kill_during_writes(server, BUSY_PREFIX, run_command)


def find_epoch(log_path: Path, pattern: str) -> int:
    """Return the epoch in the first match of `pattern`."""
    match = re.search(pattern, log_path.read_text())
    assert match is not None, f"{log_path} has no match of {pattern}"
    return int(match[1])


# Without a delay the change is accepted and not installed. With one, its epoch has begun.
@pytest.mark.parametrize("delay_seconds", [0, 0.15])
@pytest.mark.parametrize(
    ("command", "change"),
    [
        ("add", "Admit"),
        ("add", "StartMoves"),
        ("add", "Advance"),
        ("drain", "Drain"),
        ("drain", "StartMoves"),
        ("drain", "Advance"),
    ],
)
def test_a_pool_that_was_stopped_during_a_move_finishes_it(
    command: str, change: str, delay_seconds: float, tmp_path: Path
) -> None:
    with reserve_addresses(5) as addresses:
        members = addresses[:4] if command == "add" else addresses
        expected = write_pool(members, tmp_path)
        arguments = [command, addresses[4]]
        with run_memory_servers(OLD_EXECUTABLE, addresses, tmp_path, "--latency=5ms") as pool:
            pool = replace(pool, memory_servers=",".join(addresses[:4]))
            expected |= interrupt_command(pool, arguments, change, delay_seconds, tmp_path / "log")
            status = get_status(pool, OLD_EXECUTABLE)
            assert status["moving_shards"] > 0 or status["is_reconfiguring"]
        with run_memory_servers(EXECUTABLE, addresses, tmp_path) as pool:
            pool = replace(pool, memory_servers=",".join(addresses[:4]))
            new_log_path = tmp_path / "new-log"
            with (
                new_log_path.open("ab") as log_file,
                run_compute_server(EXECUTABLE, pool, log_file, ["--log-level=debug"]) as server,
            ):
                found = scan_entries(pool, EXECUTABLE)
                expected |= {key: key for key, _ in found if key.startswith(BUSY_PREFIX)}
                new_entries = {key: b"new" for key in list(expected)[::20]}
                write_entries(server, new_entries)
                expected |= new_entries
                assert "level 5" in pool.run_program(EXECUTABLE, "upgrade")
                wait_until(lambda: not get_status(pool, EXECUTABLE)["is_reconfiguring"])
                assert_lookups_equal(server, expected)
            assert_entries_equal(pool, EXECUTABLE, expected)
            # A session before the chosen change would not write to the targets of its moves.
            chosen_epoch = find_epoch(tmp_path / "log", rf"epoch=(\d+) change={change}")
            assert find_epoch(new_log_path, r"joined the pool epoch=(\d+)") >= chosen_epoch
            status = get_status(pool, EXECUTABLE)
            assert len(status["memory_servers"]) == (5 if command == "add" else 4)
            assert all(member["primary_shards"] > 0 for member in status["memory_servers"])
            assert (status["moving_shards"], status["degraded_shards"]) == (0, 0)


def test_an_upgraded_pool_gets_zones_and_survives_the_loss_of_one(tmp_path: Path) -> None:
    with reserve_addresses(6) as addresses:
        expected = write_pool(addresses, tmp_path)
        with (
            run_memory_servers(EXECUTABLE, addresses[:2], tmp_path, "--zone=a") as pool,
            run_memory_servers(EXECUTABLE, addresses[2:4], tmp_path, "--zone=b"),
        ):
            with run_memory_servers(EXECUTABLE, addresses[4:], tmp_path, "--zone=c"):
                assert "`farleaf upgrade`" in get_refusal(pool, EXECUTABLE, "apply-zones", tmp_path)
                pool.run_program(EXECUTABLE, "upgrade")
                assert "3 zones" in pool.run_program(EXECUTABLE, "apply-zones")
            assert_entries_equal(pool, EXECUTABLE, expected)


def test_a_dump_restores(tmp_path: Path) -> None:
    expected, path = create_entries(), tmp_path / "index.dump"
    with start_cluster(None, OLD_EXECUTABLE) as cluster:
        write_entries(cluster, expected)
        cluster.run_program(OLD_EXECUTABLE, "dump", path)
    with start_cluster(None) as cluster:
        cluster.run_program(EXECUTABLE, "restore", path)
        assert_entries_equal(cluster, EXECUTABLE, expected)
        assert_lookups_equal(cluster, expected)


def test_running_servers_of_0_5_0_are_refused_with_the_steps(tmp_path: Path) -> None:
    with start_cluster(None, OLD_EXECUTABLE) as cluster:
        for arguments in ("status", "upgrade", "put key value", "serve --listen 127.0.0.1:0"):
            message = get_refusal(cluster, EXECUTABLE, arguments, tmp_path)
            assert "It runs Farleaf 0.5.0" in message
            assert "`farleaf upgrade`" in message


def test_programs_of_0_5_0_are_refused_and_change_nothing(tmp_path: Path) -> None:
    with reserve_addresses(3) as addresses:
        expected = write_pool(addresses, tmp_path)
        with run_memory_servers(EXECUTABLE, addresses, tmp_path) as pool:
            for arguments in ("init", "status", "put key value", "serve --listen 127.0.0.1:0"):
                message = get_refusal(pool, OLD_EXECUTABLE, arguments, tmp_path)
                assert "the peer has wire version 4, and this process has wire version 3" in message
            pool.run_program(EXECUTABLE, "delete", "a")
            del expected[b"a"]
        arguments = f"memory --listen {{member}} --capacity 64MiB --data-dir {tmp_path}"
        assert "version" in get_refusal(pool, OLD_EXECUTABLE, arguments, tmp_path)
        with run_memory_servers(EXECUTABLE, addresses, tmp_path) as pool:
            assert_entries_equal(pool, EXECUTABLE, expected)
