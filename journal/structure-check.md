# Checking a live tree

## Problem

The check must read 26 million nodes in bounded memory, on several threads or machines, and beside
writers that split, merge and reuse nodes. It takes no lock, so it sees a parent and a child at
different times.

## Local verification

Walking each level along its left links is sequential, and comparing whole levels needs memory for
all fences. Instead the unmarked children of a parent cut its range into spans, and each span is
verified from that parent and the last child of its left sibling alone. The traversal is depth-first
with 1,024 spans in flight.

Allocation is verified by reading the 16-byte table entry with each node. Keeping all generations
would take 4 bytes per node in every part. Leaks need one bitmap: allocated before the traversal and
not reached. Each remaining node is searched for by its fence or key. That search also resolves
nodes that belong to another part's spans, so parts share no state and their reports add up.

## Concurrent writers

An anomaly is repeated from the root, and reported after three consecutive rounds with the same
evidence: the same image, or the same pointers with their generations. With one round, the second
seed of the live test called a healthy pool corrupt, for a linked node that was freed between two
reads. With three, 424 seeds with splits, merges, torn reads and a crashed worker reported nothing.

## Speed

171,000 nodes with 20 million entries, 6 servers over loopback, one run each on a machine at load 48
on 32 cores: 2.8 s on one thread and 0.85 s on four.
