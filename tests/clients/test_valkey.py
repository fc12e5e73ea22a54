"""The commands that Farleaf shares with Valkey have the replies of a real Valkey."""

import random
import shlex
import subprocess
import time
from collections.abc import Iterator
from typing import Any

import pytest
import redis

from cluster import TIMEOUT_SECONDS, Cluster

Clients = tuple[redis.Redis, redis.Redis]

SCRIPT = """
MSET a 1 b text '' ''
TYPE a | TYPE absent | TYPE | STRLEN b | STRLEN '' | STRLEN absent
TTL a | TTL absent | PTTL a | PTTL absent | DBSIZE | DBSIZE 1
GETDEL b | GETDEL b | GETDEL a b | DBSIZE
SET b 1 XX | SET b 1 NX GET | SET b 2 IFEQ 1 | SET b 3 IFEQ 1 GET | SETNX b 4 | MSETNX b 1 c 1
INCR a | DECRBY a 5 | INCR '' | INCRBY a 9223372036854775808 | EXISTS a a c | DEL a a c
MULTI | SET c 10 | STRLEN c | TYPE c | GETDEL c | TTL c | INCR '' | EXEC
SCAN 0 MATCH b | SCAN 0 MATCH absent* COUNT 100 | SCAN 0 match b type STRING | SCAN 0 TYPE hash
SCAN x | SCAN 18446744073709551616 | SCAN 0 COUNT 0 | SCAN 0 COUNT x | SCAN 0 MATCH
SCAN 0 TYPE other | SCAN 0 OTHER 1
CONFIG GET maxmemory-polic? | CONFIG GET APPEND[n-p]NLY | CONFIG GET absent | CONFIG GET
COMMAND LIST FILTERBY PATTERN GETD* | COMMAND LIST FILTERBY MODULE json
COMMAND LIST FILTERBY | COMMAND LIST FILTERBY OTHER x | COMMAND LIST x | COMMAND COUNT x
INFO absent | CLIENT LIST TYPE replica | CLIENT LIST TYPE other | CLIENT LIST ID x | CLIENT LIST x
CLIENT SETINFO other x | CLIENT SETINFO lib-name 'a b'
CLIENT SETNAME api | MULTI | SET b 5 | RESET
"""


@pytest.fixture(scope="module")
def valkey_socket(tmp_path_factory: pytest.TempPathFactory) -> Iterator[str]:
    directory = tmp_path_factory.mktemp("valkey")
    path = directory / "socket"
    command = ["valkey-server", "--port", "0", "--unixsocket", str(path), "--save", ""]
    with subprocess.Popen(command, cwd=directory, stdout=subprocess.DEVNULL) as process:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not path.exists() and time.monotonic() < deadline:
            time.sleep(0.01)
        yield str(path)
        process.terminate()


@pytest.fixture(params=[2, 3], ids=["resp2", "resp3"])
def clients(cluster: Cluster, valkey_socket: str, request: pytest.FixtureRequest) -> Clients:
    valkey = redis.Redis(unix_socket_path=valkey_socket, protocol=request.param)
    valkey.flushall()
    return cluster.connect_client(protocol=request.param), valkey


def run_script(client: redis.Redis) -> Iterator[tuple[str, Any]]:
    """Yield each command with its reply. Of an error, only its occurrence counts."""
    connection = client.connection_pool.get_connection()
    for command in SCRIPT.strip().replace("\n", " | ").split(" | "):
        connection.send_command(*shlex.split(command))
        try:
            reply = connection.read_response()
        except redis.ResponseError:
            reply = "error"
        yield command, repr(reply)


def test_replies_are_equal(clients: Clients) -> None:
    for reply, expected in zip(*map(run_script, clients), strict=True):
        assert reply == expected


def test_scan_matches_the_same_keys(clients: Clients) -> None:
    generator = random.Random(1)

    def generate_text(alphabet: str, max_length: int) -> str:
        return "".join(generator.choices(alphabet, k=generator.randint(1, max_length)))

    entries = {generate_text("aabc-]^*\\", 5): "value" for _ in range(2000)}
    for client in clients:
        client.mset(entries)
    match_count = 0
    for _ in range(500):
        pattern = generate_text("aabc**?[[]]^-\\", 7)
        keys, expected = (list(client.scan_iter(pattern, 500)) for client in clients)
        assert keys == sorted(expected), pattern
        match_count += bool(keys)
    assert match_count > 100


def test_descriptions_are_subsets(clients: Clients) -> None:
    for sections in [(), ("clients",), ("SERVER", "memory"), ("everything",)]:
        fields, expected = (client.info(*sections).keys() for client in clients)
        assert fields
        assert fields - expected <= {"farleaf_version", "redis_mode", "uncounted_db0", "db0"}
        assert ("redis_version" in fields) == ("redis_version" in expected)

    for client in clients:
        assert "maxclients" in client.config_get("*clients")
        client.client_setname("api")
    own_records: list[Any] = [client.client_info() for client in clients]
    listed_records = [it.client_list(client_id=[str(it.client_id())])[0] for it in clients]
    for record, expected_record in (own_records, listed_records):
        assert record.keys() <= expected_record.keys()
        for field in ["name", "db", "user", "resp", "lib-name", "lib-ver"]:
            assert record[field] == expected_record[field]

    shared = set(clients[1].command_list()) & set(clients[0].command_list())
    for category in ["read", "write"]:
        names, expected_names = (set(it.command_list(category=category)) for it in clients)
        assert names & shared == expected_names & shared
