"""Stock clients against `farleaf serve` with TLS."""

import codecs
import select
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

from cluster import EXECUTABLE, TIMEOUT_SECONDS, Cluster, start_resp_server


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


def connect_tls(port: int, context: ssl.SSLContext) -> ssl.SSLSocket:
    connection = socket.create_connection(("127.0.0.1", port), TIMEOUT_SECONDS)
    return context.wrap_socket(connection, server_hostname="127.0.0.1")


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


def test_close_notify_cancels_the_commands_of_a_client_that_keeps_its_socket(
    cluster: Cluster, tls_directory: Path
) -> None:
    options = list_tls_options(tls_directory, "server.pem", "server.key")
    context = ssl.create_default_context(cafile=tls_directory / "authority.pem")
    with (
        start_resp_server(cluster, "--timeout=60s", *options) as port,
        connect_tls(port, context) as connection,
    ):
        connection.sendall(f"AUTH default {cluster.password or 'any'}\r\n".encode())
        assert connection.recv(100) == b"+OK\r\n"
        with cluster.pause_memory_servers():
            # The `SET` waits in the server for the `GET`.
            connection.sendall(b"GET key\r\nSET key abandoned\r\nPING\r\n")
            connection.setblocking(False)
            time.sleep(0.05)
            with suppress(ssl.SSLError):
                connection.unwrap()
            assert select.select([connection], [], [], 20)[0], "the commands are still pending"
    client = cluster.connect_client()
    with suppress(redis.ResponseError):
        client.get("other")
    assert client.get("key") is None


def test_the_refusal_at_the_connection_limit_is_encrypted(
    cluster: Cluster, tls_directory: Path
) -> None:
    options = list_tls_options(tls_directory, "server.pem", "server.key")
    context = ssl.create_default_context(cafile=tls_directory / "authority.pem")
    with (
        start_resp_server(cluster, "--max-connections=1", *options) as port,
        connect_tls(port, context),
        connect_tls(port, context) as refused,
    ):
        assert refused.recv(100) == b"-TRYAGAIN max number of clients reached\r\n"


@pytest.mark.parametrize(("offer", "expected"), [("DEFAULT", "CHACHA20"), ("AESGCM", "GCM")])
def test_tls_1_2_prefers_a_cipher_without_a_record_limit(
    tls_cluster: Cluster, tls_directory: Path, offer: str, expected: str
) -> None:
    context = ssl.create_default_context(cafile=tls_directory / "authority.pem")
    context.maximum_version = ssl.TLSVersion.TLSv1_2
    context.set_ciphers(offer)
    with connect_tls(tls_cluster.port, context) as connection:
        assert expected in str(connection.cipher())


@pytest.mark.parametrize(
    ("start", "separator"),
    [(codecs.BOM_UTF8, b"\n"), (b"", b"\n" + codecs.BOM_UTF8), (b"", b"")],
    ids=["byte-order-mark", "inner-byte-order-mark", "no-final-newline"],
)
def test_joined_files_keep_their_intermediate_certificate(
    cluster: Cluster, tmp_path: Path, start: bytes, separator: bytes
) -> None:
    authority, context = trustme.CA(), ssl.create_default_context()
    authority.configure_trust(context)
    certificate = authority.create_child_ca().issue_cert("127.0.0.1")
    sections = [blob.bytes().strip() for blob in certificate.cert_chain_pems]
    (tmp_path / "chain.pem").write_bytes(start + separator.join(sections))
    (tmp_path / "chain.key").write_bytes(start + certificate.private_key_pem.bytes())
    with start_resp_server(cluster, *list_tls_options(tmp_path, "chain.pem", "chain.key")) as port:
        connect_tls(port, context).close()


def test_a_certificate_of_version_1_needs_its_own_key(
    cluster: Cluster, tls_directory: Path
) -> None:
    # The certificate is that of version 3, with a 0 in its version field. Its signature is invalid.
    encoding = ssl.PEM_cert_to_DER_cert((tls_directory / "server.pem").read_text())
    encoding = encoding.replace(bytes.fromhex("a003020102"), bytes.fromhex("a003020100"), 1)
    (tls_directory / "old.pem").write_text(ssl.DER_cert_to_PEM_cert(encoding))
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    with start_resp_server(
        cluster, *list_tls_options(tls_directory, "old.pem", "server.key")
    ) as port:
        connect_tls(port, context).close()
    test_a_wrong_file_is_named(tls_directory, "old.pem", "other.key", "KeyMismatch")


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
