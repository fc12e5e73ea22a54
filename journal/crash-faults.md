# Crashes in `chaos` and the audit

## Problem

Both fault tests killed a memory server only together with its image, so no test of real processes had a history that depended on the redo log.

## How a crash exposes an early acknowledgement

The seeded bug was a build whose replies ignore the log: `reply-before-sync`, made unconditional. Each run had 15 s of crash faults only, at 8,000
operations per second in `chaos` and 4,000 in the audit, on three busy cores.

| Crash | Runs of `chaos` with violations | Runs of the audit with violations |
| --- | --- | --- |
| `SIGKILL` | 1 of 2 | 0 of 2 |
| In two of three crashes, `RLIMIT_FSIZE` is 0 for 20 ms before `SIGKILL` | 4 of 4, with 11 to 98 | 4 of 4, with 8 to 33 |

The wrong guess was that `SIGKILL` suffices. The kernel finishes a write that has begun, so a kill drops only the records since then, and a commit has
to fall into that interval. With the limit, the next write of the log fails, while the server goes on answering until it notices that. The limit needs no
privileges and no option of the server. A third of the crashes stay plain, so that kills also hit a server whose writes are running.

Stopping only the thread that writes the log would work too, but needs `ptrace` and the name of that thread. Neither fault drops the cache of a disk.

## How a crash finds its phase

Random times seldom hit a short phase, so each fault waits for its own, and the report counts what was observed just before the signal.

| Phase | Observation |
| --- | --- |
| Checkpoint | `log_used_bytes` is at least half of `log_limit_bytes`. |
| Replay | The process has read a random number of bytes, by `/proc/PID/io`, and does not listen yet. |
| Re-replication | `status` shows `copying_shards`. |

A server that rejects its image starts empty, and the other replicas then hide the loss. So `image.damaged` is a violation by itself.

`chaos` keeps each image as an open file without a name, so that a killed run leaves nothing behind. It first copied that file for each start. It now
gives the server a link to `/proc/PID/fd/N`, so the server resumes from the very file that it crashed on.

## A gap of 9 s in the writes

Three of four audits with crashes reported 8.9 to 9.1 s without an acknowledged write, and the first guess was a slow restart. No crash was near any of them. Each gap lay inside the scenario that pauses two memory servers for 10.5 s,
in which the pool stops by design, and ended with that pause. The fourth run had not drawn that scenario. Three runs of 30 s with `--crashes` had gaps of 1.5, 1.5 and 2.0 s, where the victims stay down for up to 1.8 s.
