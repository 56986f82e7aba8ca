# Raft library: MicroRaft over one log, not Ratis

## Problem

The load is 7 MB/s of log in about 1,300 entries/s over 40 groups, and the budget for replication is 0.7 core. The design
study measured Apache Ratis at 4.0 cores with 50 ms batches and 6.1 to 9.1 with 20 ms, and SOFAJRaft at 3.6 with 50 ms.
Both pay per entry: each group has its own files, syncs, threads and messages. Ratis also failed to fail over with 400
groups in one process.

## Options, measured

`bench/replication/run` has both; docs/dev/replication.md gives the method. The machine was a 32-vCPU AMD EPYC VM that other
jobs were also using, so CPU per system call and latency are inflated and noisy. The runs alternated.

| run | load average | cores | commit p50 / p99 / max, ms | failover, worst group |
| --- | --- | --- | --- | --- |
| RaftHost, seed 21 | 60 | 0.74 | 5.7 / 13.3 / 19 | 717 ms |
| Ratis, seed 21 | 66 | 5.22 | 7.3 / 26.9 / 72 | 1,014 ms |
| RaftHost, seed 22 | 82 | 0.66 | 5.1 / 11.1 / 39 | 704 ms |
| Ratis, seed 22 | 70 | 4.75 | 11.6 / 36.7 / 59 | 1,620 ms |
| RaftHost, seed 23 | 120 | 0.69 | 5.2 / 11.8 / 26 | 699 ms |
| Ratis, seed 23 | 85 | 4.64 | 14.8 / 40.4 / 65 | 969 ms |

One run of RaftHost with `--groups 400 --batch-ms 100` took 0.87 cores, with a p50 / p99 of 10.6 / 18 ms and a failover of 787 ms.

No append failed in any run before the kill, so the overload caused no visible election.

Ratis used the [design study](design-study.md)'s settings and took no snapshots. RaftHost took its snapshots, of 16 bytes each, and deleted
segments. A first pair, with every group on its own random schedule and a load average of 12 to 24, gave 2.09 cores for
RaftHost (p50 5.6 ms, p99 12.3 ms) and 7.02 for Ratis (2.9 and 9.9 ms). So on a quieter machine Ratis commits sooner.
RaftHost stays: the latency is a small part of the 100 ms acknowledgement target, and the cores are not.

The Ratis side is only this benchmark. It has no rejoin rule and did not run the fault tests.

## Batch interval

After a busy cycle the event loop waits until 2 ms have passed since the cycle began. One run each, load average 14 to 55:

| interval | a node proposes to all groups at once | each group on its own schedule |
| --- | --- | --- |
| 0 | 0.86 cores, p50 3.4 ms | 2.33 cores, p50 2.3 ms |
| 2 ms | 0.95 cores, p50 5.3 ms | 1.34 cores, p50 6.1 ms |
| 5 ms | 0.74 cores, p50 13.0 ms | 0.99 cores, p50 13.1 ms |

With aligned proposals, which is what the partition role does, the interval gains nothing outside the noise. It stays at
2 ms for traffic that is not aligned, such as reads and handoffs, where it saves 40%.

Wrong guess: that one log and one stream would be enough by themselves. A thread profile of an unaligned run (1.54
cores) showed 0.53 in the network threads, 0.46 in the log writer (0.38 of it in the kernel), 0.34 in the event loop and
0.10 in the load generator. The cost follows the number of cycles, not of entries. Aligning the proposals matters as much
as sharing the log.

## What MicroRaft needed

Found by reading its handlers. The adapters use classes of `io.microraft.impl`, so an upgrade needs the same reading.

| behavior of 0.9 | what RaftHost does |
| --- | --- |
| Timeouts are whole seconds. | Its clock and timers run 10 times faster. |
| That shrinks its election jitter to 10 ms. The first failover test split the vote. | Own jitter, and `PreVoteArbiter`. Their gains were not measured separately. |
| The leader counts its log as durable when `flush()` returns. | The flush task is dropped, and the index is set after the real sync. Appends leave before that sync, so a commit waits for one sync, not two in a row. |
| It steps back one entry per rejection, and never below the match index. | The follower names the index at which to continue. |
| An entry proposed during a read round can wait for the next heartbeat. | Each result triggers the next append. |
| Each commit sends an empty append. | Skipped within 60 ms of another append. Not measured separately. |
| Snapshots stay on the heap and are written on the group's thread. A snapshot soon after another moves the log's head back over deleted entries. | It sees only snapshot positions. Its automatic snapshot is pre-empted at the same index. |
| A replica that replays its own past removal terminates, and an initial member cannot return as a learner. | Membership entries carry only the new set. |
| Four voters commit with two. | A padding voter makes that three: see [library-review.md](library-review.md). |

The design study's Ratis settings worked unchanged. Ratis 3.3.1 resolves when `ratis-metrics-default` is declared at 3.3.0.
