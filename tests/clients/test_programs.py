"""redis-cli, redis-benchmark and the Node.js clients."""

from pathlib import Path

import pytest

from cluster import Cluster


@pytest.mark.parametrize("flags", [[], ["-3"]], ids=["default", "resp3"])
def test_redis_cli(cluster: Cluster, flags: list[str]) -> None:
    commands = "SET a 1\nSET b 2\nGET a\nRANGE - + REV LIMIT 1\n"
    output = cluster.run_redis_tool("redis-cli", *flags, stdin=commands)
    assert output.split() == ["OK", "OK", "1", "(b", "b", "2"]


def test_redis_cli_pipe(cluster: Cluster) -> None:
    commands = "".join(f'SET key:{index} "value {index}"\r\n' for index in range(100_000))
    output = cluster.run_redis_tool("redis-cli", "--pipe", stdin=commands)
    assert "errors: 0, replies: 100000" in output
    assert cluster.connect_client().get("key:99999") == b"value 99999"


def test_redis_benchmark(cluster: Cluster) -> None:
    output = cluster.run_redis_tool("redis-benchmark", "-t", "ping,set,get", "-n", "10000", "--csv")
    first_column = [line.split(",")[0].strip('"') for line in output.splitlines()]
    assert first_column == ["test", "PING_INLINE", "PING_MBULK", "SET", "GET"]


def test_node_clients(cluster: Cluster) -> None:
    script = Path(__file__).with_name("node_clients.test.js")
    assert "# pass 6\n" in cluster.run_program("node", "--test", "--test-reporter=tap", script)
