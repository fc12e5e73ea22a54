"""redis-py with its default protocol, and with RESP2."""

import pytest
import redis

from cluster import Cluster, start_cluster


@pytest.fixture(params=[{}, {"protocol": 2}], ids=["default", "resp2"])
def client(cluster: Cluster, request: pytest.FixtureRequest) -> redis.Redis:
    return cluster.connect_client(**request.param)


@pytest.mark.filterwarnings("ignore:.*experimental usage.*ifeq")
def test_single_key_commands(client: redis.Redis) -> None:
    assert client.set(b"\x00\r\n", b"") is True
    assert client.set(b"\x00\r\n", b"other", nx=True) is None
    assert client.set(b"\x00\r\n", b"new", ifeq=b"") is True
    assert client.mget(b"\x00\r\n", "absent") == [b"new", None]
    assert client.delete(b"\x00\r\n", "absent") == 1
    assert client.exists(b"\x00\r\n") == 0
    assert [client.setnx("key", "first"), client.setnx("key", "second")] == [True, False]
    assert client.unlink("key", "absent") == 1


def test_pipeline_and_paging(client: redis.Redis) -> None:
    keys = [index.to_bytes(4) for index in range(2500)]
    pipeline = client.pipeline(transaction=False)
    for key in keys:
        pipeline.set(key, key)
    assert pipeline.execute() == [True] * len(keys)

    cursor, scanned_keys = b"-", []
    while cursor is not None:
        cursor, fields = client.execute_command("RANGE", cursor, "+")
        scanned_keys += fields[::2]
    assert scanned_keys == keys


def test_counters_and_transactions(client: redis.Redis) -> None:
    assert client.incr("count") == 1
    assert client.mset({"a": 1, "b": 2})
    assert not client.msetnx({"b": 3, "c": 4})
    transaction = client.pipeline()
    transaction.decrby("a", 5)
    transaction.incrby("b", 5)
    transaction.mget("a", "b", "c")
    assert transaction.execute() == [-4, 7, [b"-4", b"7", None]]
    with pytest.raises(redis.ResponseError, match="WATCH"):
        client.pipeline().watch("a")


def test_refusals_apply_nothing(client: redis.Redis) -> None:
    transaction = client.pipeline()
    transaction.set("key", "value")
    transaction.set("other", "value", ex=10)
    with pytest.raises(redis.ResponseError, match="'EX'"):
        transaction.execute()
    with pytest.raises(redis.ResponseError, match="'EX'"):
        client.set("key", "value", ex=10)
    for size in (65_537, 10_000_000):
        with pytest.raises(redis.ResponseError, match="65536"):
            client.set("key", bytes(size))
    assert client.get("key") is None


def test_server_descriptions_parse(client: redis.Redis) -> None:
    assert client.info()["server_name"] == "farleaf"
    assert client.config_get("appendonly") == {"appendonly": "no"}
    assert client.command()["range"]["arity"] == -3


def test_another_password_is_refused_only_if_one_is_set(cluster: Cluster) -> None:
    client = cluster.connect_client(password="other", retry=None)
    if cluster.password is None:
        assert client.ping()
    else:
        with pytest.raises(redis.AuthenticationError):
            client.ping()


def test_a_stalled_write_is_answered_before_the_client_resends_it() -> None:
    with start_cluster(None) as cluster:
        client = cluster.connect_client()
        client.set("other", "value")
        client_id = client.client_id()
        with cluster.pause_memory_servers():
            with pytest.raises(redis.ResponseError, match=r"not applied|UNKNOWN"):
                client.set("key", "value", nx=True)
            # A resend would have opened another connection.
            assert client.client_id() == client_id
