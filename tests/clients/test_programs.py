"""redis-cli, redis-benchmark, redis_exporter, and the Node.js and PHP clients."""

import re
import socket
import subprocess
import time
from pathlib import Path
from urllib.error import URLError
from urllib.request import ProxyHandler, build_opener

import pytest

from cluster import TIMEOUT_SECONDS, Cluster


@pytest.mark.parametrize("flags", [[], ["-3"]], ids=["default", "resp3"])
def test_redis_cli(cluster: Cluster, flags: list[str]) -> None:
    commands = "SET a 1\nSET b 2\nGET a\nRANGE - + REV LIMIT 1\n"
    output = cluster.run_redis_tool("redis-cli", *flags, stdin=commands)
    assert output.split() == ["OK", "OK", "1", "@62", "b", "2"]


def test_redis_cli_pipe(cluster: Cluster) -> None:
    commands = "".join(f'SET key:{index} "value {index}"\r\n' for index in range(100_000))
    output = cluster.run_redis_tool("redis-cli", "--pipe", stdin=commands)
    assert "errors: 0, replies: 100000" in output
    assert cluster.connect_client().get("key:99999") == b"value 99999"


def test_redis_cli_statistics(cluster: Cluster) -> None:
    command = ["stdbuf", "-oL", *cluster.create_redis_command("redis-cli"), "--stat"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout is not None
        row = [process.stdout.readline() for _ in range(3)][-1]
        process.terminate()
    assert re.fullmatch(r"-1 +[\d.]+[MG] +\d+ +0 +[1-9]\d* \(\+0\) +[1-9]\d*\s*", row), row


def test_redis_exporter(cluster: Cluster) -> None:
    cluster.connect_client().set("key", "value")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    command = [
        "prometheus-redis-exporter",
        f"-web.listen-address={address}",
        f"-redis.addr=127.0.0.1:{cluster.port}",
        f"-redis.password={cluster.password or ''}",
    ]
    deadline, page = time.monotonic() + TIMEOUT_SECONDS, ""
    with subprocess.Popen(command) as process:
        while not page and time.monotonic() < deadline:
            try:
                response = build_opener(ProxyHandler({})).open(f"http://{address}/metrics")
                page = response.read().decode()
            except URLError:
                time.sleep(0.05)
        process.terminate()
    assert "\nredis_up 1\n" in page
    assert "\nredis_memory_used_bytes " in page
    assert re.findall(r"\nredis_db_keys{.*", page) == ['\nredis_db_keys{db="db0"} NaN']


def test_redis_cli_scan_and_big_keys(cluster: Cluster) -> None:
    keys = [f"key:{index:04}" for index in range(3000)]
    cluster.connect_client().mset({key: "value" for key in keys} | {"other": "longest"})
    assert cluster.run_redis_tool("redis-cli", "--scan").split() == [*keys, "other"]
    output = cluster.run_redis_tool("redis-cli", "--scan", "--pattern", "key:*7")
    assert output.split() == keys[7::10]
    output = cluster.run_redis_tool("redis-cli", "--bigkeys")
    assert "Sampled 3001 keys" in output
    assert re.search(r"Biggest string found '?\"other\"'? has 7 bytes", output), output


def test_redis_benchmark(cluster: Cluster) -> None:
    def list_tests(output: str) -> list[str]:
        return re.findall(r'^"([A-Z_]+)', output, re.MULTILINE)

    command = [*cluster.create_redis_command("redis-benchmark"), "-n", "2000", "--csv"]
    process = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert list_tests(process.stdout) == ["PING_INLINE", "PING_MBULK", "SET", "GET", "INCR"]
    expected = "Error from server: ERR unknown command 'LPUSH': Farleaf does not support it\n"
    assert process.stderr == expected
    assert list_tests(cluster.run_program(*command, "-t", "mset", "-r", "100000")) == ["MSET"]


def test_node_clients(cluster: Cluster) -> None:
    script = Path(__file__).with_name("node_clients.test.js")
    assert "# pass 10\n" in cluster.run_program("node", "--test", "--test-reporter=tap", script)


@pytest.mark.parametrize("kind", ["transaction", "pipeline"])
@pytest.mark.parametrize("library", ["predis", "phpredis"])
def test_php_clients_after_a_refused_transaction(cluster: Cluster, library: str, kind: str) -> None:
    client, script = cluster.connect_client(), Path(__file__).with_name("php_clients.php")
    client.set("a", "first")
    client.set("b", "second")
    outcome, *results = cluster.run_program("php", script, library, kind, "k" * 257).splitlines()
    assert outcome == "exception"
    expected = ['"first"', '"second"'] * 3
    # Predis has left replies to the pipeline unread, and its connection is closed.
    error_count = 3 if (library, kind) == ("predis", "pipeline") else 0
    for index, (result, value) in enumerate(zip(results, expected, strict=True)):
        assert result == value or (result == "exception" and index < error_count), results
    assert client.mget("a", "b") == [b"first", b"second"]
    outcome, *results = cluster.run_program("php", script, library, kind, "c").splitlines()
    assert outcome != "exception"
    assert results == ['"new"'] * 6
