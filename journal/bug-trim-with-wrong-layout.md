# `trim` took any 8 bytes for a timestamp

A model-run review of the manual listed it. With a binary `--timestamp`, a wrong `--group-bytes` or other keys under the prefix made `trim` delete current keys. With a group of one byte instead of two, every key of depot 20 is a time of 2015 in nanoseconds.

No single key shows that mistake, but its neighbors do: depot 100 is a time of 2198. So each pass first reads both ends of every group, and deletes nothing if a key there has no time from September 2001 to ten years ahead.

| Option | Assessment |
| --- | --- |
| Keep only the implausible keys, as for text | The keys that are at risk look plausible. |
| Skip only the groups that have such a key | A wrong layout can make each key a group of its own. |
| **Refuse the whole pass** | One key from a device with a wrong clock stops the retention until it is deleted. The message names that key. |

The check reads up to 1,024 keys of each large group, and all keys of small groups, which the deletion reads again. A wrong layout in which every key is plausible cannot be told from a right one.

The test is `trim_deletes_nothing_with_a_wrong_layout_or_an_ambiguous_unit`. An older test expected a wrong unit to delete nothing and succeed. It now expects the refusal.
