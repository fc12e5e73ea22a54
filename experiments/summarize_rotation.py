"""Summarizes the logs of `FARLEAF_ROTATION`: summarize_rotation.py DIRECTORY requests|entries

It sums each slice over the workers, keeps the slices of steady load, and prints the user and socket
time per unit of work of `none`, and the difference of each experiment with its standard error.
"""

import collections
import pathlib
import statistics
import sys

work_column = {"requests": 0, "entries": 1}[sys.argv[2]]
slices = collections.defaultdict(lambda: [0, 0, 0, 0])
for path in pathlib.Path(sys.argv[1]).iterdir():
    for line in path.read_text().splitlines()[1:]:
        number, name, *fields = line.split()
        totals = slices[number, name]
        totals[:] = [total + int(field) for total, field in zip(totals, fields)]
    path.unlink()

counts = sorted(totals[work_column] for totals in slices.values() if totals[work_column])
usual_count = counts[len(counts) * 2 // 3]
samples = collections.defaultdict(list)
for (_, name), totals in slices.items():
    count = totals[work_column]
    if 0.7 * usual_count <= count <= 1.4 * usual_count:
        samples[name].append((totals[2] / count, totals[3] / count))


def estimate_median(name, column):
    """Returns the median and its standard error, from the median absolute deviation."""
    values = [sample[column] for sample in samples[name]]
    median = statistics.median(values)
    deviation = statistics.median(abs(value - median) for value in values)
    return median, 1.86 * deviation / len(values) ** 0.5


(user, user_error), (socket, _) = estimate_median("none", 0), estimate_median("none", 1)
print(f"none user={user:.0f} socket={socket:.0f} slices={len(samples['none'])} count={usual_count}")
for name in sorted(samples.keys() - {"none"}):
    (median, error), (socket_median, _) = estimate_median(name, 0), estimate_median(name, 1)
    error = (error**2 + user_error**2) ** 0.5
    print(f" {name} {median - user:+.0f}~{error:.0f} s{socket_median - socket:+.0f}")
