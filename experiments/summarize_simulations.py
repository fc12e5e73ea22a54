"""Prints the median and the range over the seeds of each figure that `simulate.sh` has printed."""

import collections
import statistics
import sys

runs = collections.defaultdict(lambda: collections.defaultdict(list))
for line in sys.stdin:
    if " checked " not in line:
        print("unchecked:", line.rstrip())
        continue
    scenario, experiment, _, *words = line.split()
    kind = ""
    for word in words:
        name, _, value = word.partition("=")
        if value:
            runs[scenario, experiment][kind + name].append(float(value))
        elif name.isidentifier():
            kind = name + "."

for (scenario, experiment), figures in sorted(runs.items()):
    print(scenario, experiment, f"seeds={len(figures['bytes'])}", end="")
    for name, values in figures.items():
        print(f" {name}={statistics.median(values):g}({min(values):g}-{max(values):g})", end="")
    print()
