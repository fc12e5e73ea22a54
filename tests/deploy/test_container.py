"""A command is process 1 of its container, to which the kernel delivers only handled signals."""

import signal
import subprocess

import psutil
import pytest
from deployment import wait_until

from cluster import EXECUTABLE, create_environment, start_cluster

# A background job inherits an ignored SIGINT, which a container does not.
PID_NAMESPACE = [
    "env",
    "--default-signal",
    "unshare",
    "--map-root-user",
    "--pid",
    "--fork",
    "--kill-child",
]


@pytest.mark.parametrize("stop_signal", [signal.SIGINT, signal.SIGTERM])
def test_a_signal_stops_a_delete_in_process_1(stop_signal: signal.Signals) -> None:
    with start_cluster(None) as cluster:
        client = cluster.connect_client()
        client.set("key", "value")
        with cluster.pause_memory_servers():
            process = subprocess.Popen(
                [*PID_NAMESPACE, EXECUTABLE, "delete", "--all", "--timeout", "60s"],
                env=create_environment(FARLEAF_MEMORY=cluster.memory_servers),
            )
            try:
                list_children = psutil.Process(process.pid).children
                wait_until(lambda: any(child.net_connections() for child in list_children()))
                list_children()[0].send_signal(stop_signal)
                assert process.wait(timeout=30) == 128 + stop_signal
            finally:
                process.kill()
                process.wait()
