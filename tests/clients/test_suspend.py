"""`farleaf serve` across a pause of its machine, without its monotonic clock or all clocks."""

import socket
import struct
import subprocess
import time
from pathlib import Path

import psutil
import pytest

from cluster import TIMEOUT_SECONDS, start_cluster, start_resp_server


@pytest.mark.parametrize("variables", [{}, {"STOPS_BOOT_TIME": "1"}], ids=["host", "hypervisor"])
def test_no_write_from_before_a_suspend_runs_after_it(
    tmp_path: Path, variables: dict[str, str]
) -> None:
    library_path, offset_path = tmp_path / "clock.so", tmp_path / "offset"
    source_path = Path(__file__).with_name("suspended_clock.c")
    flags = ["-Wall", "-Wextra", "-Werror", "-shared", "-fPIC"]
    subprocess.run(["cc", *flags, "-o", library_path, source_path], check=True)
    offset_path.write_bytes(bytes(8))
    with (
        start_cluster(None) as cluster,
        start_resp_server(
            cluster,
            log=None,
            port=0,
            LD_PRELOAD=str(library_path),
            SUSPENDED_NS_PATH=str(offset_path),
            **variables,
        ) as port,
        socket.create_connection(("127.0.0.1", port), TIMEOUT_SECONDS) as connection,
    ):
        [server] = [child for child in psutil.Process().children() if "serve" in child.cmdline()]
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
            with offset_path.open("r+b") as offset_file:
                offset_file.write(struct.pack("q", time.monotonic_ns() - suspended_at_ns))
        finally:
            server.resume()
        for _ in range(4):
            replies.readline()
        assert client.mget("a", "b", "c") == [b"newer"] * 3
