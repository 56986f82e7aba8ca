# Rolling upgrades

## Problem

Nodes refused any peer whose protocol or formats differed, and every release had changed one of them. So each needed a stop of the whole cluster, and the only way back was a copy of all disks.

## Decisions

They were made by reasoning. 0.7.0 supports one version, so the test has a next version that differs only in its number.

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

## What the tests do not show

No message or row differs between 7 and the test's 8. They show that the new build writes only 7 until it is finalized, because the old build stops at an 8, and that the old one is refused afterwards.
The first release that changes a message must follow [the rules](../docs/dev/versions.md), and test against the real 0.7.0.
