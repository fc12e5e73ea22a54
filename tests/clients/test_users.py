"""The users file and the log of `farleaf serve`."""

from dataclasses import replace
from pathlib import Path

import pytest
import redis

from cluster import Cluster, start_resp_server

USERS = """
[billing]
role = "read-only"
password = "billing-secret"

[operator]
role = "admin"
password = "operator-secret"
"""


def test_range_deletes_and_failed_logins_are_logged(cluster: Cluster, tmp_path: Path) -> None:
    users_path, log_path = tmp_path / "users.toml", tmp_path / "log"
    users_path.write_text(USERS)
    with (
        log_path.open("w") as log,
        start_resp_server(cluster, f"--users-file={users_path}", log=log) as port,
    ):
        connect_client = replace(cluster, port=port).connect_client
        with pytest.raises(redis.exceptions.NoPermissionError):
            connect_client(username="billing", password="billing-secret").set("key", "value")
        for name in ["operator", "operator-secret"]:
            with pytest.raises(redis.AuthenticationError):
                connect_client(username=name, password="wrong-secret", retry=None).ping()
        operator = connect_client(username="operator", password="operator-secret")
        assert operator.execute_command("DELRANGE", "[a\n", "+") == 0

    text = log_path.read_text()
    assert 'user="operator" min=[a\\n max=+' in text
    failures = [line for line in text.splitlines() if "a login has failed" in line]
    assert {line.split()[-1] for line in failures} == {'user="operator"', 'user="(unknown)"'}
    assert "secret" not in text
