"""A parcel service that stays consistent when it is killed at any moment.

    pip install redis
    export FARLEAF_URL=redis://127.0.0.1:7404
    echo "7 $(date +%s%6N) 41 250 arrived" | python parcels.py ingest
    python parcels.py find 41

Each key is one letter and big-endian integers. A time is in microseconds, and a depot has 2 bytes.
crates/farleaf/examples/parcels.rs uses the same keys, so both programs can share a pool.

    e depot time parcel             An event. Its value is the fee in cents and the status.
    p parcel time depot             The same event, by parcel
    o time-of-ingestion, an e key   An event that no consumer has handled: the outbox
    i, the rest of an o key         The idempotency key of its consumer
    i 255                           When `expire` read the outbox, and its oldest time then
    n depot                         The number of events that consumers have handled

Every command can be repeated after any error. After a loss of key ranges, `ingest` of the same
lines restores both keys of every event. No replay can tell whether a consumer has handled an event,
so `requeue` then resets the counters and puts every stored event into the outbox. No other command
may run until it has succeeded.
"""

import argparse
import contextlib
import os
import struct
import sys
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from typing import NamedTuple, Self

import redis

DEPOT_COUNT = 300
RECENT_WINDOW_US = 600_000_000
PAGE_LIMIT = 50
# No consumer takes this long from reading a page of the outbox to handling it.
MAX_CONSUMER_DELAY_US = 3_600_000_000
WATERMARK_KEY = b"i\xff"
WATERMARK = struct.Struct(">QQ")
EVENT_KEY = struct.Struct(">cHQQ")
PARCEL_KEY = struct.Struct(">cQQH")
TIME_PREFIX = struct.Struct(">cQ")
COUNTER_KEY = struct.Struct(">cH")

# Every time has a zero as its first byte, which tells the outbox from other keys with its letter.
OUTBOX_BOUNDS = (b"[o\x00", b"(o\x01")

Entry = tuple[bytes, bytes]


class Event(NamedTuple):
    """One scan of a parcel, or one side of a correction."""

    depot: int
    time_us: int
    parcel: int
    fee_cents: int
    status: str

    @classmethod
    def parse_text(cls, text: str) -> Self:
        depot, time_us, parcel, fee_cents, status = text.split()
        if int(depot) not in range(DEPOT_COUNT):
            raise ValueError(f"depot {depot} is not below {DEPOT_COUNT}")
        return cls(int(depot), int(time_us), int(parcel), int(fee_cents), status)

    @classmethod
    def decode_entry(cls, key: bytes, value: bytes) -> Self:
        if key.startswith(b"e"):
            _, depot, time_us, parcel = EVENT_KEY.unpack(key)
        else:
            _, parcel, time_us, depot = PARCEL_KEY.unpack(key)
        fee_cents, status = value.decode().split()
        return cls(depot, time_us, parcel, int(fee_cents), status)

    def encode_keys(self) -> tuple[bytes, bytes]:
        """Return the key by depot and the key by parcel."""
        return (
            EVENT_KEY.pack(b"e", self.depot, self.time_us, self.parcel),
            PARCEL_KEY.pack(b"p", self.parcel, self.time_us, self.depot),
        )

    def encode_value(self) -> bytes:
        return f"{self.fee_cents} {self.status}".encode()

    def __str__(self) -> str:
        return " ".join(map(str, self))


def get_time_us() -> int:
    return time.time_ns() // 1000


def encode_period(depot: int, start_us: int, end_us: int) -> tuple[bytes, bytes]:
    """Return the bounds of the events of `depot` from `start_us` to before `end_us`."""
    start, end = (EVENT_KEY.pack(b"e", depot, time_us, 0) for time_us in (start_us, end_us))
    return b"[" + start, b"(" + end


class ParcelService:
    def __init__(self, client: redis.Redis) -> None:
        self.client = client

    def ingest_events(self, events: Sequence[Event]) -> bool:
        """Store the absent keys of `events` atomically, and return whether there were any.

        It stores nothing if one of the keys has another event.
        """
        values = {key: event.encode_value() for event in events for key in event.encode_keys()}
        if len(values) < 2 * len(events):
            raise ValueError("two events of one line have the same depot, time and parcel")
        absent_keys = set(values)
        while absent_keys:
            entries = {key: values[key] for key in absent_keys}
            for event_key, parcel_key in map(Event.encode_keys, events):
                if event_key in absent_keys and parcel_key in absent_keys:
                    entries[TIME_PREFIX.pack(b"o", get_time_us()) + event_key] = values[event_key]
            if self.client.msetnx(entries):
                return True
            # One stored key does not prove the others, since a lost range can have taken them.
            stored = dict(zip(values, self.client.execute_command("MGET", *values), strict=True))
            if any(value not in (None, values[key]) for key, value in stored.items()):
                break
            absent_keys = {key for key, value in stored.items() if value is None}
        return False

    def find_parcel(self, parcel: int) -> list[Event]:
        """Return the events of `parcel`, oldest first."""
        start, end = (
            PARCEL_KEY.pack(b"p", parcel, 0, 0),
            PARCEL_KEY.pack(b"p", parcel, 2**64 - 1, 0),
        )
        pages = self.read_pages(b"[" + start, b"(" + end)
        return [Event.decode_entry(*entry) for page in pages for entry in page]

    def read_depot_page(self, depot: int) -> tuple[int, list[Event]]:
        """Return the number of events of `depot` in the last ten minutes, and the newest ones."""
        bounds = encode_period(depot, get_time_us() - RECENT_WINDOW_US, 2**64 - 1)
        pipeline = self.client.pipeline(transaction=False)
        pipeline.execute_command("COUNTRANGE", *bounds)
        pipeline.execute_command("RANGE", *bounds, "REV", "LIMIT", PAGE_LIMIT)
        count, (_, fields) = pipeline.execute()
        return count, list(map(Event.decode_entry, fields[::2], fields[1::2]))

    def export_bills(self, start_us: int, end_us: int) -> Counter[int]:
        """Return the fees of each depot at one moment, so that no correction counts half."""
        # The snapshot belongs to this connection, and ends with it.
        with self.client.client() as owner:
            snapshot_id = owner.execute_command("SNAPSHOT", "CREATE")
            try:
                return ParcelService(owner).sum_fees(start_us, end_us, snapshot_id)
            finally:
                owner.execute_command("SNAPSHOT", "RELEASE", snapshot_id)

    def sum_fees(self, start_us: int, end_us: int, snapshot_id: int | None) -> Counter[int]:
        totals = Counter[int]()
        for depot in range(DEPOT_COUNT):
            for page in self.read_pages(*encode_period(depot, start_us, end_us), 1000, snapshot_id):
                totals[depot] += sum(Event.decode_entry(*entry).fee_cents for entry in page)
        return totals

    def expire_events(self, cutoff_us: int) -> int:
        """Delete the events before `cutoff_us` with both of their keys, and return their number."""
        # A transaction would need free space. The keys by parcel go first, so that none outlives
        # its event, and by their own time, since a restored one may have no event.
        for page in self.read_pages(b"[p", b"(q", limit=1000):
            keys = [key for key, _ in page if len(key) == PARCEL_KEY.size]
            if expired_keys := [key for key in keys if PARCEL_KEY.unpack(key)[2] < cutoff_us]:
                self.client.delete(*expired_keys)
        event_count = 0
        for depot in range(DEPOT_COUNT):
            for page in self.read_pages(*encode_period(depot, 0, cutoff_us)):
                event_count += self.client.execute_command("DEL", *(key for key, _ in page))
        self.expire_idempotency_keys(cutoff_us)
        return event_count

    def expire_idempotency_keys(self, cutoff_us: int) -> None:
        """Delete those of the events that left the outbox so long ago that no consumer has them."""
        page = next(self.read_pages(*OUTBOX_BOUNDS, limit=1), [])
        end_us = min([cutoff_us, *(TIME_PREFIX.unpack_from(key)[1] for key, _ in page)])
        if watermark := self.client.execute_command("GET", WATERMARK_KEY):
            read_at_us, handled_us = WATERMARK.unpack(watermark)
            if get_time_us() < read_at_us + MAX_CONSUMER_DELAY_US:
                return
            end = TIME_PREFIX.pack(b"i", min(handled_us, end_us))
            self.client.execute_command("DELRANGE", b"[i", b"(" + end)
        # A full pool refuses the new watermark, and the next run stores it.
        with contextlib.suppress(redis.ResponseError):
            self.client.set(WATERMARK_KEY, WATERMARK.pack(get_time_us(), end_us))

    def requeue_events(self) -> int:
        """Make the consumers start over with the stored events, and return their number."""
        self.client.execute_command("DELRANGE", *OUTBOX_BOUNDS)
        prefix, event_count = TIME_PREFIX.pack(b"o", get_time_us()), 0
        for depot in range(DEPOT_COUNT):
            self.client.delete(COUNTER_KEY.pack(b"n", depot))
            for page in self.read_pages(*encode_period(depot, 0, 2**64 - 1)):
                self.client.mset({prefix + key: value for key, value in page})
                event_count += len(page)
        return event_count

    def consume_page(self) -> int:
        """Handle the oldest events of the outbox once, beside any other consumers, and count them.

        It keeps no cursor, so it also finds an event whose ingestion has taken long.
        """
        page, transaction = next(self.read_pages(*OUTBOX_BOUNDS), []), self.client.pipeline()
        for key, value in page:
            depot = Event.decode_entry(key[TIME_PREFIX.size :], value).depot
            transaction.execute_command(
                "ONCE", b"i" + key[1:], "INCR", COUNTER_KEY.pack(b"n", depot)
            )
            transaction.delete(key)
        transaction.execute()
        return len(page)

    def read_pages(
        self, start: bytes, end: bytes, limit: int = PAGE_LIMIT, snapshot_id: int | None = None
    ) -> Iterator[list[Entry]]:
        """Yield the entries between two bounds."""
        command = ["RANGE"] if snapshot_id is None else ["SNAPSHOT", "RANGE", snapshot_id]
        cursor: bytes | None = start
        while cursor is not None:
            cursor, fields = self.client.execute_command(*command, cursor, end, "LIMIT", limit)
            if fields:
                yield list(zip(fields[::2], fields[1::2], strict=True))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(epilog="It reads FARLEAF_URL and FARLEAF_PASSWORD.")
    commands = parser.add_subparsers(dest="command", required=True)
    for name, operands, summary in [
        ("ingest", [], "store lines of DEPOT TIME_US PARCEL FEE STATUS; ';' joins atomic events"),
        ("find", ["parcel"], "print the events of a parcel"),
        ("depot", ["depot"], "print the number of recent events of a depot, and the newest"),
        ("bill", ["start_us", "end_us"], "print the fees of each depot in a period"),
        ("expire", ["age_seconds"], "delete the older events, and print their number"),
        ("consume", [], "handle the outbox until it is empty"),
        ("requeue", [], "after a loss, reset the counters and put every event into the outbox"),
    ]:
        command = commands.add_parser(name, help=summary)
        for operand in operands:
            command.add_argument(operand, type=int)
    return parser.parse_args()


def run_command(service_type: type[ParcelService]) -> None:
    arguments = parse_arguments()
    url, password = os.environ["FARLEAF_URL"], os.environ.get("FARLEAF_PASSWORD")
    service = service_type(redis.Redis.from_url(url, password=password))
    match arguments.command:
        case "ingest":
            for line in filter(str.strip, sys.stdin):
                is_new = service.ingest_events(list(map(Event.parse_text, line.split(";"))))
                print("new" if is_new else "repeated", flush=True)
        case "find":
            for event in service.find_parcel(arguments.parcel):
                print(event)
        case "depot":
            count, events = service.read_depot_page(arguments.depot)
            print(count, *events, sep="\n")
        case "bill":
            for depot, total in service.export_bills(arguments.start_us, arguments.end_us).items():
                print(depot, total)
        case "expire":
            print(service.expire_events(get_time_us() - arguments.age_seconds * 1_000_000))
        case "consume":
            while event_count := service.consume_page():
                print(event_count, flush=True)
        case "requeue":
            print(service.requeue_events())


if __name__ == "__main__":
    run_command(ParcelService)
