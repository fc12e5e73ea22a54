"""Prints one line per step of the `farleaf bench --json` report on standard input."""

import json
import sys

text = sys.stdin.read()
if not text.strip():
    sys.exit(print(sys.argv[1], "no report"))
report = json.loads(text)
errors = "" if report["ok"] else " " + str(report["errors"])[:60]
print(f"{sys.argv[1]} wrong={report['wrong_answers']} pool={report['pool_bytes_per_entry']:.0f}{errors}")
for step in report["steps"]:
    kinds = [kind for kind in ("insert", "lookup", "scan") if step["operations"][kind]]
    p99 = "/".join(f"{step['p99_ms'][kind]:.3g}" for kind in kinds)
    round_trips = "/".join(f"{step['round_trips'][kind]:.3g}" for kind in kinds)
    print(
        f" {step['ops_per_second'] / 1e6:.2f} {p99} r{round_trips}"
        f" b{step['wire_bytes_per_op']:.0f} f{step['frames_per_op']:.2g}"
    )
