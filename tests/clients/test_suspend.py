"""`farleaf serve` across a pause of its machine, without its monotonic clock or all clocks."""

import socket
import struct
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from io import BufferedRWPair
from pathlib import Path

import psutil
import pytest

from cluster import (
    EXECUTABLE,
    TIMEOUT_SECONDS,
    Cluster,
    create_environment,
    find_resp_server,
    pause_processes,
    start_cluster,
    start_resp_server,
)

HYPERVISOR_VARIABLES = {"STOPS_BOOT_TIME": "1"}


class SuspendedClock:
    """The clocks of the processes that have `variables`. See suspended_clock.c."""

    def __init__(self, directory: Path) -> None:
        directory.mkdir(exist_ok=True)
        library_path, self.offset_path = directory / "clock.so", directory / "offset"
        source_path = Path(__file__).with_name("suspended_clock.c")
        flags = ["-Wall", "-Wextra", "-Werror", "-shared", "-fPIC"]
        subprocess.run(["cc", *flags, "-o", library_path, source_path], check=True)
        self.offset_path.write_bytes(bytes(8))
        self.variables = {
            "LD_PRELOAD": str(library_path),
            "SUSPENDED_NS_PATH": str(self.offset_path),
        }

    def set_lost_time(self, duration_ns: int) -> None:
        with self.offset_path.open("r+b") as offset_file:
            offset_file.write(struct.pack("q", duration_ns))

    @contextmanager
    def suspend_processes(self, *processes: psutil.Process) -> Iterator[None]:
        with pause_processes(*processes):
            time.sleep(0.1)
            suspended_at_ns = time.monotonic_ns()
            yield
            self.set_lost_time(time.monotonic_ns() - suspended_at_ns)


@contextmanager
def connect_to_new_server(
    cluster: Cluster, variables: dict[str, str], *options: str
) -> Iterator[BufferedRWPair]:
    with (
        start_resp_server(cluster, *options, log=None, port=0, **variables) as port,
        socket.create_connection(("127.0.0.1", port), TIMEOUT_SECONDS) as connection,
        connection.makefile("rwb") as stream,
    ):
        send_command(stream, b"PING")
        assert stream.readline() == b"+PONG\r\n"
        yield stream


def send_command(stream: BufferedRWPair, command: bytes) -> None:
    stream.write(command + b"\r\n")
    stream.flush()


@pytest.mark.parametrize("variables", [{}, HYPERVISOR_VARIABLES], ids=["host", "hypervisor"])
def test_no_write_from_before_a_suspend_runs_after_it(
    tmp_path: Path, variables: dict[str, str]
) -> None:
    clock = SuspendedClock(tmp_path)
    with (
        start_cluster(None) as cluster,
        start_resp_server(cluster, log=None, port=0, **clock.variables, **variables) as port,
        socket.create_connection(("127.0.0.1", port), TIMEOUT_SECONDS) as connection,
    ):
        server = find_resp_server()
        client, replies = cluster.connect_client(), connection.makefile("rb")
        with cluster.pause_memory_servers():
            # One write is in the worker, one waits for a read, and the last stays unread.
            connection.sendall(b"PING\r\nSET a older\r\nGET b\r\nSET b older\r\n")
            assert replies.readline() == b"+PONG\r\n"
            server.suspend()
        try:
            while server.status() != psutil.STATUS_STOPPED:
                time.sleep(0.01)
            time.sleep(0.1)
            suspended_at_ns = time.monotonic_ns()
            connection.sendall(b"SET c older\r\n")
            time.sleep(3)
            client.mset(dict.fromkeys("abc", "newer"))
            clock.set_lost_time(time.monotonic_ns() - suspended_at_ns)
        finally:
            server.resume()
        for _ in range(4):
            replies.readline()
        assert client.mget("a", "b", "c") == [b"newer"] * 3


def test_a_stop_of_all_clocks_counts_although_it_is_shorter_than_a_lease(tmp_path: Path) -> None:
    clock = SuspendedClock(tmp_path)
    variables = clock.variables | HYPERVISOR_VARIABLES
    with start_cluster(None) as cluster:
        client = cluster.connect_client()
        client.set("key", "initial")
        with connect_to_new_server(cluster, variables, "--timeout=400ms") as stream:
            with clock.suspend_processes(find_resp_server()):
                send_command(stream, b"SET key older")
                time.sleep(0.5)
                client.set("key", "newer")
            stream.readline()
        assert client.get("key") == b"newer"


def test_a_short_suspend_counts_toward_the_timeout_and_closes_no_connection(tmp_path: Path) -> None:
    clock = SuspendedClock(tmp_path)
    with start_cluster(None) as cluster, connect_to_new_server(cluster, clock.variables) as stream:
        with pause_processes(find_resp_server()):
            send_command(stream, b"SET key older")
            time.sleep(1.55)
            clock.set_lost_time(450_000_000)
        assert stream.readline().startswith(b"-TRYAGAIN ")
        send_command(stream, b"PING")
        assert stream.readline() == b"+PONG\r\n"


@contextmanager
def start_memory_servers(directory: Path, addresses: list[str]) -> Iterator[list[str]]:
    """Yield the addresses that the servers listen on."""
    with ExitStack() as stack:
        bound_addresses = []
        for address in addresses:
            options = [f"--listen={address}", "--capacity=16MiB", f"--data-dir={directory}"]
            process = subprocess.Popen(
                [EXECUTABLE, "memory", *options],
                env=create_environment(),
                stdout=subprocess.PIPE,
                text=True,
            )
            stack.enter_context(process)
            stack.callback(process.kill)
            assert process.stdout is not None
            bound_addresses.append(process.stdout.readline().split()[-1])
        yield bound_addresses


def test_a_stop_of_all_clocks_counts_although_the_pool_restarts(tmp_path: Path) -> None:
    clock = SuspendedClock(tmp_path)
    with ExitStack() as servers:
        addresses = servers.enter_context(start_memory_servers(tmp_path, ["127.0.0.1:0"] * 3))
        cluster = Cluster(",".join(addresses), port=0, password=None, process_id=0)
        cluster.run_program(EXECUTABLE, "init")
        with connect_to_new_server(cluster, clock.variables | HYPERVISOR_VARIABLES) as stream:
            with clock.suspend_processes(find_resp_server()):
                send_command(stream, b"SET key older")
                time.sleep(2)
                servers.close()
                servers.enter_context(start_memory_servers(tmp_path, addresses))
                cluster.run_program(EXECUTABLE, "put", "key", "newer")
            stream.readline()
        assert "newer" in cluster.run_program(EXECUTABLE, "get", "key")


@pytest.mark.parametrize(
    "stops_pool_clocks",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=False, raises=AssertionError, reason="known issue: no clock has run"
            ),
        ),
    ],
)
def test_a_stop_of_all_clocks_counts_although_a_pause_of_the_pool_keeps_the_lease(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, stops_pool_clocks: bool
) -> None:
    clock, pool_clock = SuspendedClock(tmp_path), SuspendedClock(tmp_path / "pool")
    if stops_pool_clocks:
        for name, text in (pool_clock.variables | HYPERVISOR_VARIABLES).items():
            monkeypatch.setenv(name, text)
    variables = clock.variables | HYPERVISOR_VARIABLES
    with start_cluster(None) as cluster:
        client, launcher = cluster.connect_client(), psutil.Process(cluster.process_id)
        client.set("key", "initial")
        with connect_to_new_server(cluster, variables, "--timeout=3s") as stream:
            with ExitStack() as suspend:
                with pool_clock.suspend_processes(launcher, *launcher.children()):
                    suspend.enter_context(clock.suspend_processes(find_resp_server()))
                    send_command(stream, b"SET key older")
                    time.sleep(4)
                # The first command after a pause can count as having waited through it.
                client.ping()
                time.sleep(0.1)
                client.set("key", "newer")
            stream.readline()
        assert client.get("key") == b"newer"
