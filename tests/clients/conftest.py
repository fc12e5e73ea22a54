"""Every test runs on an empty index, once without a password and once with one."""

from collections.abc import Iterator

import pytest

from cluster import Cluster, start_cluster


@pytest.fixture(scope="session", params=[None, "test-password"], ids=["open", "password"])
def shared_cluster(request: pytest.FixtureRequest) -> Iterator[Cluster]:
    with start_cluster(request.param) as cluster:
        yield cluster


@pytest.fixture
def cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.connect_client().execute_command("DELRANGE", "-", "+")
    return shared_cluster
