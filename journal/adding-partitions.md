# Adding partitions to a running cluster

## Problem

The partition count was fixed at creation. A growth must reset no query and delay no answer, although nodes learn of it up to a second apart, and a node that never learns of it must not claim freshness.
[The manual](../docs/dev/adding-partitions.md) has the protocol.

## Options

| how an old view learns that it is old | verdict |
| --- | --- |
| Each probe's response carries the leader's partition count | A view is saved without a guarantee, and a leader can have an old one. |
| A new command stores the count in partition 0, and probes return it | Works, but needs a field in the snapshot, in probes and in the replies that replace probes. Gateways that are ahead of the zones are stale whenever control stops between the two. |
| Partition 0 commits a dependency on the new partitions, and a short cut is compared on its own length | Chosen. Zones, exports and the merged feed already stop at a dependency. A growth that stops at any stage makes nothing stale. |

| when a zone's cut gets longer | verdict |
| --- | --- |
| With its view | A cut with 0 for a partition whose snapshot is on its way is stale at once, and two evaluators differ for a moment. |
| At the link, with the new partitions' batches blocked until then | A blocked stream pins its filter generation, so a refetch would wait for seconds. |
| At the link, with the batches applied and their entries left out | Chosen. |

## Bugs of the first version

- The router threw on a redirect to a partition that its view lacked. The test with a frozen view found it.
- An independent tester, a model, killed a node just before the growth. The new groups waited for all founders for ever. They now start with a majority.
- The same tester ran `recover` during a growth. The repairs of the new partitions made the old ones depend on partitions that no view counted yet, and every repair was refused. A recovery now reveals them.
- **A test that could not fail.** With the link removed, the test of a node that misses the growth still passed, because under load a handoff soon creates a dependency anyway. A second test has no handoff.

## Evidence

In the simulation, a growth from 2 to 5 partitions under load resets no query and makes no frame stale, and random faults during a growth break no promise. On real processes, a growth from 8 to 16 completed on a machine
with a load average of 200, which allowed no measurement. It has not run at the full load.

## Defaults

A new cluster gets one partition per 3.5 cores, without each node's first, between 40 and 128. So 51 machines of 8 cores get 102, and 1,000 of one core get 40. The engine benchmark ships 13% less with 20 partitions than with 40, but the pools
and the memory limits are sized for 50,000 trucks per partition, so the minimum stays.
