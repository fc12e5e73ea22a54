"""Both parcel examples stay consistent when they are killed under load."""

import sys
from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster import BUILD_DIRECTORY, ROOT_DIRECTORY, Cluster, start_cluster
from parcel_trial import InconsistencyError, Trial

EXAMPLE_DIRECTORY = ROOT_DIRECTORY / "examples/python"
COMMANDS = {
    "python": [sys.executable, str(EXAMPLE_DIRECTORY / "parcels.py")],
    "rust": [str(BUILD_DIRECTORY / "examples/parcels")],
}
MAX_TRIAL_COUNT = 10


@pytest.fixture(scope="module")
def shared_cluster() -> Iterator[Cluster]:
    with start_cluster("test-password") as cluster:
        yield cluster


@pytest.mark.parametrize("language", COMMANDS)
def test_a_killed_service_stays_consistent(cluster: Cluster, language: str) -> None:
    Trial(cluster, COMMANDS[language]).run(kills_per_ingester=10)


@pytest.mark.parametrize(
    ("bug", "subject"),
    [
        ("SeparateWrites", "interrupted ingestion"),
        ("ExportWithoutSnapshot", "total of an export"),
        ("ConsumerWithoutOnce", "consumed events"),
    ],
)
def test_a_seeded_bug_is_found(cluster: Cluster, bug: str, subject: str) -> None:
    def run_trials() -> None:
        command = [sys.executable, str(Path(__file__).with_name("seeded_parcels.py"))]
        for _ in range(MAX_TRIAL_COUNT):
            cluster.connect_client().execute_command("DELRANGE", "-", "+")
            Trial(cluster, command, SEEDED_BUG=bug, PYTHONPATH=str(EXAMPLE_DIRECTORY)).run(3)

    with pytest.raises(InconsistencyError, match=subject):
        run_trials()


def test_both_examples_share_their_keys(cluster: Cluster) -> None:
    python, rust = (Trial(cluster, command) for command in COMMANDS.values())
    lines = [f"7 {python.now_us} {2**63 + 1} 250 arrived", f"8 {python.now_us} 2 -5 lost"]
    assert python.run_to_end("ingest", stdin=lines[0]) == ["new"]
    assert rust.run_to_end("ingest", stdin="\n".join(lines)) == ["repeated", "new"]
    assert rust.run_to_end("find", 2**63 + 1) == [lines[0]]
    assert python.run_to_end("depot", 8) == ["1", lines[1]]
    # The second consumer has read the outbox before the first one handled it.
    outbox = dict(
        zip(*[iter(python.client.execute_command("RANGE", "[o", "(p")[1])] * 2, strict=True)
    )
    assert python.run_to_end("consume") == ["2"]
    python.client.mset(outbox)
    assert rust.run_to_end("consume") == ["2"]
    assert python.client.mget(b"n\x00\x07", b"n\x00\x08") == [b"1", b"1"]
