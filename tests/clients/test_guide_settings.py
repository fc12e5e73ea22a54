"""With the settings of docs/guide/redis.md, no client runs a write twice or after its error."""

import select
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import pytest

from cluster import (
    TIMEOUT_SECONDS,
    Cluster,
    create_environment,
    find_resp_server,
    pause_processes,
    start_cluster,
    start_resp_server,
)

PROGRAM = Path(__file__).with_name("guide_client")
COMMANDS: dict[str, list[str | Path]] = {
    "redis-py": [sys.executable, PROGRAM.with_suffix(".py"), "redis-py"],
    "valkey-glide": [sys.executable, PROGRAM.with_suffix(".py"), "valkey-glide"],
    "ioredis": ["node", PROGRAM.with_suffix(".js"), "ioredis"],
    "ioredis-without-socket-timeout": [
        "node",
        PROGRAM.with_suffix(".js"),
        "ioredis-without-socket-timeout",
    ],
    "node-redis": ["node", PROGRAM.with_suffix(".js"), "node-redis"],
    "redis-rb": ["ruby", PROGRAM.with_suffix(".rb")],
}

CommandRunner = Callable[[str], str]


@pytest.fixture(scope="module")
def open_cluster() -> Iterator[Cluster]:
    with start_cluster(None) as cluster:
        yield cluster


@contextmanager
def start_client(library: str, port: int) -> Iterator[CommandRunner]:
    """Yield a function that runs a command, and returns its reply or `error`."""
    environment = create_environment(FARLEAF_PORT=str(port))
    with subprocess.Popen(
        COMMANDS[library], env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as process:

        def run_command(command: str) -> str:
            assert process.stdin is not None
            assert process.stdout is not None
            print(command, file=process.stdin, flush=True)
            assert select.select([process.stdout], [], [], TIMEOUT_SECONDS)[0], command
            return str(process.stdout.readline().strip())

        try:
            wait_until_connected(run_command)
            yield run_command
        finally:
            process.kill()


def wait_until_connected(run_command: CommandRunner) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while run_command("ECHO connected") != "connected":
        assert time.monotonic() < deadline
        time.sleep(0.05)


@contextmanager
def start_lossy_proxy(server_port: int) -> Iterator[int]:
    """Yield the port of a proxy that closes a connection in place of the first reply `:1`."""
    has_dropped = threading.Event()

    def forward_bytes(client: socket.socket) -> None:
        address = ("127.0.0.1", server_port)
        with suppress(OSError), client, socket.create_connection(address) as server:
            while data := (source := select.select([client, server], [], [])[0][0]).recv(65536):
                if data == b":1\r\n" and not has_dropped.is_set():
                    return has_dropped.set()
                (client if source is server else server).sendall(data)

    def accept_clients(listener: socket.socket) -> None:
        with suppress(OSError):
            while client := listener.accept()[0]:
                threading.Thread(target=forward_bytes, args=[client], daemon=True).start()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=accept_clients, args=[listener], daemon=True).start()
        yield listener.getsockname()[1]
        listener.shutdown(socket.SHUT_RDWR)


@pytest.mark.parametrize("library", COMMANDS)
def test_a_write_whose_reply_is_lost_runs_once(open_cluster: Cluster, library: str) -> None:
    with start_lossy_proxy(open_cluster.port) as port, start_client(library, port) as run_command:
        assert run_command(f"INCR counter:{library}") == "error"
        wait_until_connected(run_command)
        assert run_command(f"GET counter:{library}") == "1"


@pytest.mark.parametrize("library", COMMANDS)
def test_a_write_that_fails_in_a_restart_does_not_run_later(
    open_cluster: Cluster, library: str
) -> None:
    with ExitStack() as stack:
        with start_resp_server(open_cluster) as port:
            run_command = stack.enter_context(start_client(library, port))
        # The client may notice the close only at its first command.
        assert [run_command(f"SET key:{library} older") for _ in range(2)] == ["error"] * 2
        open_cluster.connect_client().set(f"key:{library}", "newer")
        with start_resp_server(open_cluster, port=port):
            wait_until_connected(run_command)
            assert run_command(f"GET key:{library}") == "newer"


# node-redis never times out a command that it has sent.
@pytest.mark.parametrize("library", sorted(COMMANDS.keys() - {"node-redis"}))
def test_writes_that_time_out_in_a_pause_of_the_server_do_not_run_later(
    open_cluster: Cluster, library: str
) -> None:
    client, keys = open_cluster.connect_client(), [f"paused:{index}" for index in range(8)]
    with start_resp_server(open_cluster) as port, start_client(library, port) as run_command:
        with pause_processes(find_resp_server()):
            # The values exceed the buffer of the server's socket.
            assert run_command(";".join(f"SET {key} {'older' * 12000}" for key in keys)) == "error"
            client.mset(dict.fromkeys(keys, "newer"))
        wait_until_connected(run_command)
    # The server has finished its commands before its exit.
    assert [key for key in keys if client.get(key) != b"newer"] == []
