"""The Python and the Rust parcel example read each other's entries."""

import re
import sys
import time

from cluster import BUILD_DIRECTORY, ROOT_DIRECTORY, Cluster
from parcels import MINUTE_US, Parcels, ScanId

DEPOT = 7


def parse_pages(output: str) -> list[int]:
    pages = re.findall(r"^page: (.*)$", output, re.MULTILINE)
    return [int(parcel_id) for parcel_id in re.findall(r"\d+", " ".join(pages))]


def test_python_example(cluster: Cluster) -> None:
    script = ROOT_DIRECTORY / "examples/python/parcels.py"
    output = cluster.run_program(sys.executable, script, f"redis://127.0.0.1:{cluster.port}")
    assert output.startswith("parcel 1003: arrived\n")
    assert parse_pages(output) == list(range(1000, 1011))
    assert output.endswith("trimmed: 4\n")


def test_both_examples_use_the_same_keys(cluster: Cluster) -> None:
    parcels, now_us = Parcels(cluster.connect_client()), time.time_ns() // 1000
    recent_scan = ScanId(DEPOT, now_us - MINUTE_US // 4, 2**63 + 1)
    old_scan = ScanId(DEPOT, now_us - 60 * MINUTE_US, 2)
    other_depot_scan = old_scan._replace(depot=DEPOT - 1)
    for scan_id in (recent_scan, old_scan, other_depot_scan):
        parcels.record_scan(scan_id, "loaded")

    output = cluster.run_program(BUILD_DIRECTORY / "examples/parcels", cluster.memory_servers)
    expected_ids = [1000, recent_scan.parcel_id, *range(1001, 1011)]
    assert parse_pages(output) == expected_ids
    assert output.endswith("trimmed: 5\n")
    assert [parcels.get_status(old_scan), parcels.get_status(other_depot_scan)] == [None, "loaded"]

    # The window has moved on, and no longer holds the oldest scan.
    scans, _ = parcels.list_recent_scans(DEPOT, time.time_ns() // 1000)
    assert [scan_id.parcel_id for scan_id, _ in scans] == expected_ids[:-1]
    assert parcels.get_status(scans[0][0]) == "arrived"
