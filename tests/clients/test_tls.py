"""Stock clients against `farleaf serve` with TLS."""

import socket
import ssl
import subprocess
import time
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import psutil
import pytest
import redis
import trustme

from cluster import EXECUTABLE, Cluster, start_resp_server


@pytest.fixture
def tls_directory(tmp_path: Path) -> Path:
    """Return a directory with the certificates of an authority and of a server."""
    authority = trustme.CA()
    authority.cert_pem.write_to_path(tmp_path / "authority.pem")
    for name in ["server", "other"]:
        certificate = authority.issue_cert("127.0.0.1")
        certificate.cert_chain_pems[0].write_to_path(tmp_path / f"{name}.pem")
        certificate.private_key_pem.write_to_path(tmp_path / f"{name}.key")
    return tmp_path


def list_tls_options(directory: Path, certificate: str, key: str) -> list[str]:
    return [f"--tls-cert-file={directory / certificate}", f"--tls-key-file={directory / key}"]


@pytest.fixture
def tls_cluster(cluster: Cluster, tls_directory: Path) -> Iterator[Cluster]:
    options = list_tls_options(tls_directory, "server.pem", "server.key")
    with start_resp_server(cluster, *options) as port:
        yield replace(cluster, port=port)


def test_redis_py_pipelines_large_values(tls_cluster: Cluster, tls_directory: Path) -> None:
    client = tls_cluster.connect_client(ssl=True, ssl_ca_certs=tls_directory / "authority.pem")
    entries = {f"key:{index}": bytes([index]) * (index * 250) for index in range(256)}
    pipeline = client.pipeline(transaction=False)
    for key, value in entries.items():
        pipeline.set(key, value)
        pipeline.get(key)
    assert pipeline.execute()[1::2] == list(entries.values())


def test_redis_cli(tls_cluster: Cluster, tls_directory: Path) -> None:
    options = ["--tls", "--cacert", str(tls_directory / "authority.pem")]
    output = tls_cluster.run_redis_tool("redis-cli", *options, stdin="SET a 1\nGET a\n")
    assert output.split() == ["OK", "1"]


def test_a_plaintext_command_does_not_run(cluster: Cluster, tls_cluster: Cluster) -> None:
    with pytest.raises((redis.ConnectionError, redis.InvalidResponse)):
        tls_cluster.connect_client(retry=None).set("key", "value")
    assert cluster.connect_client().get("key") is None


def test_the_server_closes_its_session_after_quit(
    tls_cluster: Cluster, tls_directory: Path
) -> None:
    context = ssl.create_default_context(cafile=tls_directory / "authority.pem")
    with context.wrap_socket(
        socket.create_connection(("127.0.0.1", tls_cluster.port)),
        server_hostname="127.0.0.1",
        suppress_ragged_eofs=False,
    ) as connection:
        connection.sendall(b"QUIT\r\n")
        assert connection.makefile("rb").read() == b"+OK\r\n"


def test_a_timeout_fails_no_command_that_arrives_later(
    tls_cluster: Cluster, tls_directory: Path
) -> None:
    children = psutil.Process().children()
    [server] = [child for child in children if "serve" in child.cmdline()]
    client = tls_cluster.connect_client(ssl=True, ssl_ca_certs=tls_directory / "authority.pem")
    connection = client.connection_pool.get_connection()
    server.suspend()
    try:
        # Each command is a record of its own, and waits for longer than the server's timeout.
        for _ in range(200):
            connection.send_command("GET", "key")
        time.sleep(2)
    finally:
        server.resume()
    for _ in range(200):
        with suppress(redis.ResponseError):
            connection.read_response()
    # Another connection waits until the server has a new lease.
    client.get("key")
    connection.send_command("GET", "key")
    assert connection.read_response() is None


@pytest.mark.parametrize(
    ("certificate", "key", "expected"),
    [
        ("absent.pem", "server.key", "cannot read a PEM certificate"),
        ("server.key", "server.pem", "cannot read a PEM certificate"),
        ("server.pem", "server.pem", "cannot read a PEM unencrypted private key"),
        ("server.pem", "other.key", "cannot use the key"),
    ],
)
def test_a_wrong_file_is_named(
    tls_directory: Path, certificate: str, key: str, expected: str
) -> None:
    command = [str(EXECUTABLE), "serve", "--memory=127.0.0.1:1", "--listen=127.0.0.1:0"]
    options = list_tls_options(tls_directory, certificate, key)
    process = subprocess.run([*command, *options], capture_output=True, text=True)
    assert process.returncode == 1
    assert expected in process.stderr
