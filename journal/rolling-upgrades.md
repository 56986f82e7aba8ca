# Rolling upgrades

## Problem

Nodes refused any peer whose protocol or formats differed, and every release had changed one of them. So each needed a stop of the whole cluster, and the only way back was a copy of all disks.

## Decisions

They were made by reasoning. 0.7.0 supports one version, so the tests have a next version of their own.

| question | choice | rejected |
| --- | --- | --- |
| How many numbers | One for the protocol and all formats | Three ranges allow combinations that nobody tests. |
| When two nodes may talk | Each supports the other's active version. | Overlapping ranges alone. A build for 8 to 9 would join a cluster in 7 whose nodes support 8, write in 8, and end the way back without a word. |
| The format of an entry | The higher of the leader's view and its log's last entry | The view alone. A new leader with an older view would write 7 after 8. |
| Who finalizes | The operator | Control, once all nodes are new. Nobody could then try a release and go back. |
| A member that is down | Blocks the finalizing | Its last reported release, since it may return with another. |
| The next version in tests | The simulation injects a range per process, and `bench/upgrade/run` builds a patched copy. | A switch in the product, which would let a user finalize a version that no release reads. |

## On real processes

    bench/upgrade/run 11300 --workload anticorrelated --scale 0.005 --seed 36712 --warmup 5 --duration 200

Three nodes and the driver shared 4 vCPUs of a busy Xeon, at 2a9ebdb0. The run had nine restarts: up, back, and up again. It was finalized in its last seconds, and the old build was then refused.
The end-to-end p99 was 332 ms, no update failed, no query was reset, and 1,744 answers were right. The maximum was 1,375 ms, in the first 5 s, and 543 ms afterwards. This is 0.5% of the full load.
An earlier run, during which another one had priority on all CPUs, was up to 18 s late and reset queries, and its load ended before the finalizing.

## A next version that differs

At first no message or row differed between 7 and the test's 8. `bench/upgrade/create-next-build` now also changes the encoding of log entries, at which the old build stops, and moves
the changes of candidate batches to a field that it ignores, which would give wrong answers. The script fails if the code that it edits has changed.

    bench/upgrade/run 14100 --workload anticorrelated --scale 0.002 --seed 361005 --warmup 5 --duration 420

At aafb13b9, no node used a new form before the finalizing, and all three used both afterwards. They restarted on those logs, and the old build was refused. No update failed, and 3,483 answers were right.
**The run says nothing about delays:** it shared its 4 vCPUs with a compiler and tests, was up to 29 s late, and had 41 resets.

Snapshots and control's state do not differ, and the simulation's next version still differs only in its number.
The first release that changes a message must follow [the rules](../docs/dev/versions.md), and test against the real 0.7.0.
