"""The Python parcel service with the bug that SEEDED_BUG names. Pauses widen each race."""

import os
import time
from collections import Counter
from collections.abc import Sequence

from parcels import COUNTER_KEY, TIME_PREFIX, Event, ParcelService, run_command

PAUSE_SECONDS = 0.005


class SeparateWrites(ParcelService):
    def ingest_events(self, events: Sequence[Event]) -> bool:
        if len(events) > 1:
            return super().ingest_events(events)
        event_key, parcel_key = events[0].encode_keys()
        outbox_key = TIME_PREFIX.pack(b"o", events[0].time_us) + event_key
        is_new = self.client.msetnx(
            dict.fromkeys([event_key, outbox_key], events[0].encode_value())
        )
        time.sleep(PAUSE_SECONDS)
        self.client.setnx(parcel_key, events[0].encode_value())
        return bool(is_new)


class ExportWithoutSnapshot(ParcelService):
    def export_bills(self, start_us: int, end_us: int) -> Counter[int]:
        return self.sum_fees(start_us, end_us, snapshot_id=None)


class ConsumerWithoutOnce(ParcelService):
    def consume_page(self) -> int:
        page, transaction = next(self.read_pages(b"[o", b"(p"), []), self.client.pipeline()
        for key, value in page:
            depot = Event.decode_entry(key[TIME_PREFIX.size :], value).depot
            transaction.incr(COUNTER_KEY.pack(b"n", depot))
            transaction.delete(key)
        time.sleep(PAUSE_SECONDS)
        transaction.execute()
        return len(page)


if __name__ == "__main__":
    run_command(globals()[os.environ["SEEDED_BUG"]])
