"""A small parcel API: record a scan, look one up, page the last ten minutes, trim old entries.

A key is 18 big-endian bytes: the depot (2), the timestamp in microseconds (8) and the parcel id
(8). The value is the status text. crates/farleaf/examples/parcels.rs uses the same bytes.

    pip install redis
    python parcels.py redis://127.0.0.1:7404
"""

import argparse
import os
import struct
import time
from typing import NamedTuple, Self

import redis

MINUTE_US = 60_000_000
RECENT_WINDOW_US = 10 * MINUTE_US
KEY_FORMAT = struct.Struct(">HQQ")


class ScanId(NamedTuple):
    """The key of one scan of a parcel."""

    depot: int
    timestamp_us: int
    parcel_id: int

    def encode_key(self) -> bytes:
        return KEY_FORMAT.pack(*self)

    @classmethod
    def decode_key(cls, key: bytes) -> Self:
        return cls(*KEY_FORMAT.unpack(key))


class Page(NamedTuple):
    """Scans with their status. A page can be short, so only a `cursor` of None ends the list."""

    scans: list[tuple[ScanId, str]]
    cursor: bytes | None


def encode_first_key(depot: int, timestamp_us: int) -> bytes:
    """Return the lowest key of `depot` at `timestamp_us`."""
    return ScanId(depot, timestamp_us, parcel_id=0).encode_key()


class Parcels:
    def __init__(self, client: redis.Redis) -> None:
        self.client = client

    def record_scan(self, scan_id: ScanId, status: str) -> None:
        """Record a scan. Repeating the call is harmless, so it can be retried after any error."""
        self.client.set(scan_id.encode_key(), status)

    def get_status(self, scan_id: ScanId) -> str | None:
        status = self.client.get(scan_id.encode_key())
        return status.decode() if isinstance(status, bytes) else None

    def list_recent_scans(
        self, depot: int, now_us: int, cursor: bytes | None = None, page_size: int = 50
    ) -> Page:
        """Return one page of the ten minutes of `depot` up to `now_us`, newest first.

        `cursor` is that of the previous page.
        """
        lower_bound = b"[" + encode_first_key(depot, now_us - RECENT_WINDOW_US)
        upper_bound = cursor or b"(" + encode_first_key(depot, now_us + 1)
        next_cursor, fields = self.client.execute_command(
            "RANGE", lower_bound, upper_bound, "REV", "LIMIT", page_size
        )
        entries = zip(fields[::2], fields[1::2], strict=True)
        scans = [(ScanId.decode_key(key), status.decode()) for key, status in entries]
        return Page(scans, next_cursor)

    def trim_scans(self, depot: int, cutoff_us: int) -> int:
        """Delete the scans of `depot` before `cutoff_us`, and return their number."""
        lower_bound = b"[" + encode_first_key(depot, 0)
        upper_bound = b"(" + encode_first_key(depot, cutoff_us)
        return int(self.client.execute_command("DELRANGE", lower_bound, upper_bound))


def run_example(parcels: Parcels) -> None:
    depot, now_us = 7, time.time_ns() // 1000
    scan_ids = [ScanId(depot, now_us - age * MINUTE_US, 1000 + age) for age in range(15)]
    for scan_id in scan_ids:
        parcels.record_scan(scan_id, "arrived")
    print("parcel 1003:", parcels.get_status(scan_ids[3]))

    cursor = None
    while True:
        scans, cursor = parcels.list_recent_scans(depot, now_us, cursor, page_size=4)
        print("page:", [scan_id.parcel_id for scan_id, _ in scans])
        if cursor is None:
            break

    print("trimmed:", parcels.trim_scans(depot, now_us - RECENT_WINDOW_US))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description="Run the parcel example on depot 7.")
    parser.add_argument("url", help="a Farleaf RESP server, as redis://HOST:PORT")
    password = os.environ.get("FARLEAF_PASSWORD")
    run_example(Parcels(redis.Redis.from_url(parser.parse_args().url, password=password)))
