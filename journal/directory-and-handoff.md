# Directory and handoff

## Problem

A truck must exist once, although any message can be delayed or repeated and any leader can crash. Forwarding pointers and tombstones are what make a late message harmless, yet they cannot be kept for ever: a truck that crosses the country leaves a pointer in every region.

## Decisions

| Question | Rejected | Chosen |
| --- | --- | --- |
| Updates during a handoff | The target takes updates from the adoption, and coordinators compare epochs. | No update from freeze to settle. The copies are equal, and an update waits for a few commits. |
| A repeated adoption | A check of the truck's epoch, which fails once the pointer is deleted. | One handoff at a time per pair of partitions, named by its freeze sequence. |
| A late grant after its pointer is deleted | An expiry time, which trusts clocks. | A fence per directory: the sequence at which it had caught up. |
| When the directory follows | After each handoff: up to 39 more entries per batch. | Before a pointer is deleted, in one sweep every 2 minutes. |
| Expiring a tombstone | A two-partition protocol of its own. | An ordinary handoff to the directory, which deletes it locally and raises a version floor. It doubles the retention. |
| Tombstone age | The leader's wall clock, where one jump expires everything. | Monotonic intervals summed in the log. |
| Finding trucks to move | A check per update, plus a full scan after each map change. | One cyclic scan off the Raft thread. |

In the [design study](design-study.md), p99 cut age was 3 s unless a candidate batch ended before each dependent entry. One handoff per source and second keeps those entries at three per partition and second on average. A batch was first limited only to 500 trucks, a tenth of a partition at scale 0.1. By an estimate, over 10% of requests then met a frozen truck during a migration, so a batch is now about 1% of a partition.

## Failures

- The seeded simulation found a redirect cycle in 11 of its first 60 seeds. After a tombstone expired, the directory registered a new owner and forwarded to it without a grant. That owner still had a pointer from the truck's earlier life, which led back to the directory. A registration is now followed only with a grant. 3,000 seeds pass.
- Scanning 5,000 slots per partition and second cost about 0.15 core at 2,000,000 trucks. The scan is now 2,000 slots, a cycle of about the time between two updates of a truck.

## Checks

Each planted fault fails `FleetSimulationTest`:

| Planted fault | Failing seeds of 60 |
| --- | --- |
| No grant fence | 60 |
| No dependency on adopt, on release, or on settle | 60 each |
| No dependency of a new truck on its predecessor's expiry | 15 |
| Only the latest adoption recognized as a repeat | 58 |
| A removal loses a tie | 56 |

Under the load of [update-routing.md](update-routing.md), with the 5,000-slot scan, a map that shifted by a quarter of a region moved 11,000 trucks/s. Request p50 / p99 rose from 40 / 71 ms to 72 / 116 ms, probably because nearly every request of 50 updates then met a redirect. An earlier run, with lookups through the log, had a p99 of 1,673 ms whose cause was not found.
