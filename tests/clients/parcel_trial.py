"""Runs a parcel service under load, kills its processes, and checks what they have stored."""

import itertools
import random
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from cluster import EXECUTABLE, TIMEOUT_SECONDS, Cluster, create_environment
from parcels import COUNTER_KEY, DEPOT_COUNT, Event, ParcelService, get_time_us

HOUR_US = 3_600_000_000
DEPOTS = range(0, DEPOT_COUNT, 13)
INGESTER_COUNT = 3
MIN_EXPORT_COUNT = 3
MAX_LINES_PER_RUN = 100


class InconsistencyError(AssertionError):
    pass


def require_equal(actual: object, expected: object, subject: str) -> None:
    if actual != expected:
        raise InconsistencyError(f"{subject}: {actual!r:.300} instead of {expected!r:.300}")


class Trial:
    """One run of `command`, which has the subcommands of the parcel examples, on an empty pool."""

    def __init__(self, cluster: Cluster, command: list[str], **variables: str) -> None:
        self.cluster, self.command, self.variables = cluster, command, variables
        self.client, self.now_us = cluster.connect_client(), get_time_us()
        self.billing_period = (self.now_us - 2 * HOUR_US, self.now_us - HOUR_US)
        self.serials, self.is_stopping = itertools.count(), threading.Event()
        self.url, self.export_count = f"redis://127.0.0.1:{cluster.port}", 0
        self.events: list[Event] = []

    def run(self, kills_per_ingester: int) -> None:
        """Raise `InconsistencyError` if the service breaks a promise."""
        generator = random.Random(0)
        expired = [self.create_event(generator, self.now_us - 4 * HOUR_US) for _ in range(500)]
        self.events = [self.create_event(generator, self.billing_period[0]) for _ in range(500)]
        total_cents = sum(event.fee_cents for event in self.events)
        lines = [";".join(map(str, events)) for events in (expired, self.events)]
        require_equal(self.run_to_end("ingest", stdin="\n".join(lines)), ["new"] * 2, "ingestion")

        background: list[Callable[[], None]] = [self.restart_server, self.expire_events]
        background += [self.consume_events] * 2 + [lambda: self.export_bills(total_cents)]
        with ThreadPoolExecutor(len(background) + INGESTER_COUNT) as executor:
            futures = [executor.submit(self.repeat_action, action) for action in background]
            try:
                seeds = range(1, INGESTER_COUNT + 1)
                list(executor.map(lambda it: self.ingest_events(it, kills_per_ingester), seeds))
            finally:
                self.is_stopping.set()
            for future in futures:
                future.result()
        self.url = f"redis://127.0.0.1:{self.cluster.port}"
        self.check_final_state(expired)

    def create_event(self, generator: random.Random, start_us: int) -> Event:
        depot, parcel = generator.choice(DEPOTS), generator.randrange(300)
        return Event(depot, start_us + next(self.serials), parcel, generator.randint(1, 999), "in")

    def create_line(self, generator: random.Random) -> list[Event]:
        """Return a recent event, or a correction that moves a fee to another depot."""
        if generator.random() < 0.5:
            return [self.create_event(generator, self.now_us)]
        debit, credit = (self.create_event(generator, self.billing_period[0]) for _ in range(2))
        return [debit, credit._replace(fee_cents=-debit.fee_cents)]

    @contextmanager
    def start_process(self, *arguments: object) -> Iterator[subprocess.Popen[str]]:
        """Start a program, and kill it at the end of the block or at its timeout."""
        environment = create_environment(
            FARLEAF_MEMORY=self.cluster.memory_servers,
            FARLEAF_PASSWORD=self.cluster.password or "",
            FARLEAF_URL=self.url,
            **self.variables,
        )
        pipe, words = subprocess.PIPE, list(map(str, arguments))
        with subprocess.Popen(
            words, stdin=pipe, stdout=pipe, env=environment, text=True
        ) as process:
            timer = threading.Timer(TIMEOUT_SECONDS, process.kill)
            timer.start()
            try:
                yield process
            finally:
                timer.cancel()
                process.kill()

    def run_to_end(self, *arguments: object, stdin: str = "") -> list[str]:
        with self.start_process(*self.command, *arguments) as process:
            output, _ = process.communicate(stdin)
        assert process.returncode == 0, f"{arguments} has failed"
        return output.splitlines()

    def run_until_killed(self, subcommand: str, max_count: int, stdin: str = "") -> int:
        """Kill the service soon after `max_count` lines of output, and return their real number."""
        with self.start_process(*self.command, subcommand) as process:
            assert process.stdin is not None
            assert process.stdout is not None
            process.stdin.write(stdin)
            process.stdin.close()
            line_count = len(list(itertools.islice(process.stdout, max_count)))
            time.sleep(random.uniform(0, 0.005))
            process.kill()
            return line_count + len(process.stdout.readlines())

    def repeat_action(self, action: Callable[[], None]) -> None:
        try:
            while not self.is_stopping.is_set():
                action()
        finally:
            self.is_stopping.set()

    def ingest_events(self, seed: int, min_run_count: int) -> None:
        """Send each line until it is acknowledged, and some once more."""
        generator, deadline = random.Random(seed), time.monotonic() + TIMEOUT_SECONDS
        lines: list[list[Event]] = []
        acknowledged_count = run_count = 0
        while not self.is_stopping.is_set() and (
            run_count < min_run_count or self.export_count < MIN_EXPORT_COUNT
        ):
            assert time.monotonic() < deadline, f"export_count is {self.export_count}"
            start = max(acknowledged_count - 3, 0)
            lines += [
                self.create_line(generator)
                for _ in range(len(lines), start + 2 * MAX_LINES_PER_RUN)
            ]
            text = "".join(";".join(map(str, events)) + "\n" for events in lines[start:])
            count = self.run_until_killed("ingest", generator.randrange(MAX_LINES_PER_RUN), text)
            acknowledged_count, run_count = max(acknowledged_count, start + count), run_count + 1
            for events in lines[start + count : start + count + 1]:
                self.check_atomicity(events)
        # The first line without an acknowledgement may be stored, and still in flight.
        lines = lines[: acknowledged_count + 1]
        if lines:
            ParcelService(self.client).ingest_events(lines[-1])
        self.events += itertools.chain(*lines)

    def check_atomicity(self, events: list[Event]) -> None:
        keys = [key for event in events for key in event.encode_keys()]
        transaction = self.client.pipeline()
        transaction.exists(*keys)
        (key_count,) = transaction.execute()
        require_equal(key_count % len(keys), 0, f"the keys of an interrupted ingestion of {events}")

    def consume_events(self) -> None:
        self.run_until_killed("consume", random.randint(1, 8))

    def expire_events(self) -> None:
        with self.start_process(*self.command, "expire", 3 * 3600):
            self.is_stopping.wait(random.uniform(0, 0.5))

    def export_bills(self, total_cents: int) -> None:
        with self.start_process(*self.command, "bill", *self.billing_period) as process:
            output, _ = process.communicate()
        if process.returncode == 0:
            require_equal(
                sum(map(int, output.split()[1::2])), total_cents, "the total of an export"
            )
            self.export_count += 1

    def restart_server(self) -> None:
        """Run a RESP server for the service, and kill it after the next export."""
        arguments = ("serve", "--listen", "127.0.0.1:0", "--threads", 1)
        with self.start_process(EXECUTABLE, *arguments) as process:
            assert process.stdout is not None
            self.url = "redis://" + process.stdout.readline().split()[-1]
            export_count = self.export_count
            while self.export_count == export_count and not self.is_stopping.wait(0.05):
                pass
            self.url = f"redis://127.0.0.1:{self.cluster.port}"

    def check_final_state(self, expired: list[Event]) -> None:
        self.run_to_end("consume")
        self.run_to_end("expire", 3 * 3600)
        pages = ParcelService(self.client).read_pages(b"-", b"+", limit=1000)
        stored = {key: value for page in pages for key, value in page if not key.startswith(b"i")}
        for depot, count in Counter(event.depot for event in expired + self.events).items():
            counter = stored.pop(COUNTER_KEY.pack(b"n", depot), b"0")
            require_equal(int(counter), count, f"the consumed events of depot {depot}")
        expected = {key: it.encode_value() for it in self.events for key in it.encode_keys()}
        require_equal(
            stored.items() ^ expected.items(), set(), "the missing and unexpected entries"
        )

        events = sorted(self.events, key=lambda event: event.time_us)
        expected_lines = [str(event) for event in events if event.parcel == events[0].parcel]
        require_equal(self.run_to_end("find", events[0].parcel), expected_lines, "a parcel")
        recent = [str(it) for it in events if it.depot == DEPOTS[1] and it.time_us >= self.now_us]
        expected_lines = [str(len(recent)), *recent[::-1][:50]]
        require_equal(self.run_to_end("depot", DEPOTS[1]), expected_lines, "the page of a depot")
