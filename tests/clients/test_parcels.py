"""Both parcel examples stay consistent when they are killed under load."""

import sys
from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster import BUILD_DIRECTORY, ROOT_DIRECTORY, Cluster, start_cluster
from parcel_trial import InconsistencyError, Trial
from parcels import COUNTER_KEY, MAX_CONSUMER_DELAY_US, WATERMARK, WATERMARK_KEY, Event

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


@pytest.mark.parametrize("language", COMMANDS)
def test_a_replay_restores_the_keys_that_a_loss_has_taken(cluster: Cluster, language: str) -> None:
    trial, line = Trial(cluster, COMMANDS[language]), "7 1000 41 -250 out;8 1001 41 250 in"
    keys = [key for text in line.split(";") for key in Event.parse_text(text).encode_keys()]
    assert trial.run_to_end("ingest", stdin=line) == ["new"]
    expected = trial.client.mget(keys)
    for mask in range(1, 2 ** len(keys)):
        trial.client.delete(*(key for index, key in enumerate(keys) if mask >> index & 1))
        assert trial.run_to_end("ingest", stdin=f"{line}\n{line}") == ["new", "repeated"]
        assert trial.client.mget(keys) == expected
    assert trial.run_to_end("ingest", stdin="7 1000 41 5 other;9 1 1 1 in") == ["repeated"]
    assert trial.run_to_end("find", 1) == []
    trial.client.delete(keys[0])
    assert trial.run_to_end("expire", 0) == ["1"]
    assert trial.client.exists(*keys) == 0


@pytest.mark.parametrize("language", COMMANDS)
def test_every_event_counts_once_after_a_loss_of_outbox_entries_or_counters(
    cluster: Cluster, language: str
) -> None:
    trial = Trial(cluster, COMMANDS[language])
    lines = [f"{7 + index % 2} {1000 + index} 41 250 in" for index in range(140)]
    counter_keys = [COUNTER_KEY.pack(b"n", depot) for depot in (7, 8)]
    trial.run_to_end("ingest", stdin="\n".join(lines[:20]))
    trial.run_to_end("consume")
    trial.run_to_end("ingest", stdin="\n".join(lines))
    _, fields = trial.client.execute_command("RANGE", b"[o", b"(p", "LIMIT", 30)
    trial.client.delete(counter_keys[0], *fields[::2])
    assert trial.run_to_end("ingest", stdin="\n".join(lines)) == ["repeated"] * len(lines)
    for _ in range(2):
        assert trial.run_to_end("requeue") == [str(len(lines))]
    trial.run_to_end("consume")
    assert trial.client.mget(counter_keys) == [b"70", b"70"]


@pytest.mark.parametrize("language", COMMANDS)
def test_a_line_with_two_events_under_one_key_is_refused(cluster: Cluster, language: str) -> None:
    trial = Trial(cluster, COMMANDS[language])
    with trial.start_process(*trial.command, "ingest") as process:
        output, _ = process.communicate("7 2000 41 -250 refund;7 2000 41 300 charge")
    assert (process.returncode, output) == (1, "")
    assert trial.run_to_end("find", 41) == []


@pytest.mark.parametrize("language", COMMANDS)
def test_a_consumer_ignores_other_keys_with_its_letter(cluster: Cluster, language: str) -> None:
    trial = Trial(cluster, COMMANDS[language])
    trial.client.set("once:1800000000:c41f", "result")
    trial.run_to_end("ingest", stdin="7 1000 41 250 arrived")
    assert trial.run_to_end("consume") == ["1"]
    assert trial.client.exists("once:1800000000:c41f")


@pytest.mark.parametrize("language", COMMANDS)
def test_an_idempotency_key_outlives_every_page_with_its_event(
    cluster: Cluster, language: str
) -> None:
    trial = Trial(cluster, COMMANDS[language])

    def read_range(start: bytes, end: bytes) -> list[bytes]:
        return list(trial.client.execute_command("RANGE", start, end)[1])

    trial.run_to_end("ingest", stdin="7 1000 41 250 arrived")
    key, value = read_range(b"[o", b"(p")
    assert trial.run_to_end("consume") == ["1"]
    assert trial.run_to_end("expire", 0) + trial.run_to_end("expire", 0) == ["1", "0"]
    read_at_us, handled_us = WATERMARK.unpack(read_range(b"[" + WATERMARK_KEY, b"(j")[1])
    # A second consumer has read the outbox before the first one handled it.
    trial.client.set(key, value)
    assert trial.run_to_end("consume") == ["1"]
    assert trial.client.get(b"n\x00\x07") == b"1"
    trial.client.set(WATERMARK_KEY, WATERMARK.pack(read_at_us - MAX_CONSUMER_DELAY_US, handled_us))
    trial.run_to_end("expire", 0)
    assert read_range(b"[i", b"(j")[::2] == [WATERMARK_KEY]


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
