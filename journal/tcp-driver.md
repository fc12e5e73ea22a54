# The TCP driver

A worker has one connection per memory server and moves tens of thousands of frames a second, so each
system call and copy per frame counts. An idle lookup is one round trip, of which waking a sleeping
thread is a large part.

The figures come from one driver and 12 in-process memory servers with one thread each and 5 µs of
injected latency, on a shared 32-core virtual machine. Variants ran alternately, three times each.

## System calls per frame

The length of a reply is known when its frame is sent, so the driver allocates the final buffer and
receives straight into it. With edge-triggered events, the usual loop reads until `EAGAIN`. Here a
short read, or having no reply outstanding, proves the same. The trap is an end of stream that arrives
in the same event as the last reply: it causes no further event, so the driver keeps reading when the
event has the hang-up flag.

`strace -c` over 60,000 frames of 128 reads of 256 bytes counted 60,036 `sendto`, 60,048 `recvfrom`
with no error, and 5,044 `epoll_wait`.

The same trace showed something unexpected: 20,003 `brk` calls. Twelve replies of 32 KiB are freed
together, glibc trims the heap, and the next replies fault the pages in again. The driver moved 33,000
to 39,000 frames/s, and 47,000 to 54,000 with trimming disabled (`MALLOC_TRIM_THRESHOLD_` and
`MALLOC_TOP_PAD_`). That program had nothing else on its heap, so it is the worst case.

## Timeouts below a millisecond

mio rounds a timeout up to 1 ms, which is several round trips. `epoll_pwait2` would bypass mio's event
type, which callers with their own sockets use, and `ppoll` on the epoll descriptor adds a call to
every wait. Neither was built. A timerfd in the epoll set is set only when it must fire earlier than it
already will. A sleep of 100 µs took 124 to 136 µs at the median.

## Busy polling

One `READ` at a time, to sleeping servers:

| Longest poll | Median | p99 |
| --- | --- | --- |
| None | 93 to 106 µs | 159 to 213 µs |
| 100 µs | 66 to 67 µs | 118 to 162 µs |
| 200 µs (chosen) | 52 to 64 µs | 104 to 110 µs |

The first guess of 100 µs was too near the tail of the round trip. A poll that ends without an event
suspends polling for a doubling number of waits, so the driver kept turning it off. That back-off
makes polling cost almost nothing on a slow network or a saturated machine. Polling also needs a pending
request and only a few verbs outstanding, so neither an idle worker nor a loaded one does it.

Polling for background replies was suspected of causing the CPU use of an idle worker. It does not: with
12 servers that use was 2.3 and 2.4% of a core with it, and 1.9 and 2.8% without.

## What user space can save per frame

In two runs of the parcel mix, 2% of the segments carried no new data, and 19% in deep overload. The
kernel's profile is flat, apart from copies and the interrupt that wakes a sleeping server. A C program tried the alternatives
on a quiet 32-core machine: 24 clients, and 12 servers on 8 cores, exchange rounds of 3,000 and 8,500 bytes per link. Each row
changes one thing, in three runs of 1 s. The host was busy during the first.

| Variant | Thousand frames/s | Client µs per frame | Server µs per frame |
| --- | --- | --- | --- |
| `epoll`, BBR, servers poll for 100 µs | 250, 289, 276 | 21.4, 16.3, 16.6 | 16.6, 14.5, 15.4 |
| Reno | 256, 287, 291 | 20.9, 15.7, 16.4 | 16.2, 15.2, 14.2 |
| Fixed socket buffers | 261, 291, 301 | 20.6, 16.3, 16.7 | 16.3, 14.7, 14.4 |
| Clients call `poll` | 243, 287, 298 | 23.3, 16.3, 16.6 | 16.2, 14.4, 14.3 |
| Clients call only `recv` | 246, 294, 300 | 23.7, 16.6, 16.5 | 16.1, 14.4, 14.1 |
| `io_uring`: one submission for the 12 sends | 248, 298, 293 | 22.3, 16.2, 16.1 | 15.7, 14.7, 14.8 |
| `io_uring` for the receives too | 249, 288, 284 | 21.9, 16.3, 16.7 | 16.5, 15.3, 14.8 |
| Servers call `poll` | 273, 293, 300 | 18.0, 15.2, 16.0 | 15.8, 15.1, 14.7 |
| Servers always sleep | 258, 294, 296 | 21.3, 16.5, 16.8 | 17.3, 16.1, 15.8 |
| **Servers never sleep** | 281, 293, 301 | 16.6, 15.0, 14.9 | 14.9, 14.4, 14.0 |

Only the last row is clearly cheaper, and led to [longer polls](memory-server.md#polling). A send takes about 12 µs with any
interface, since on loopback it also runs the receiver's TCP, on cache lines that another core wrote last. Only fewer frames avoid that.
