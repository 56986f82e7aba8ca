# Change feed

## Problem

The feed must keep 10 minutes of whole truck states, also after a replica is lost. At 60,000 updates/s that is 36,000,000 changes, about 5 GB per node (from a measured 120 bytes per change).

## Options

| Option | Verdict |
| --- | --- |
| In memory | Exceeds the heap of a node. |
| Derived from the Raft log | The log holds partial updates, so a read would replay from a snapshot, and compaction would wait for retention. |
| Files on the leader only | A failover loses them. |
| Files on every replica | Chosen. The writer threads of three nodes took 0.06 to 0.12 core together. |

The files are synced only before a snapshot, because a restart replays the later entries. A reader gets the stored blocks unchanged, and the gateway decodes them.

## Gaps

Reading from another replica covers one lost disk. It does not cover three replicas that are replaced one after another, as when a cluster grows, so a replica also copies what it lacks.

The first repair loop continued from the end of each copied page. It skipped a gap when the page overlapped a later file, which hides the rest of the page. It now searches again from the start of the gap.

## When a replica counts as a copy

Two of 10,000 cluster seeds lost a range (20,351 and 23,359 at commit 0734012), although only one node ever lost its disk. Two replicas lacked the range after a snapshot, and the third lost its disk or was deleted after a move before they had copied it.

| Option | Verdict |
| --- | --- |
| Copy the whole feed before a snapshot is installed | Not built. 5 GB at 32 MiB/s keep a node from voting for 150 s. |
| Make the feed part of Raft's "caught up" | Not built. After retention every feed begins with a gap that a dead peer might cover, and a dead voter is removed only while the others are caught up. |
| A separate `HistoryStatus`, for readiness and the end of a move | Chosen. Followers send it with each append result. |

That status leaves one case: a snapshot also replaces entries that the follower has acknowledged but not applied, so a range can have a single copy without any fault of a disk. The follower copies just these changes first.

## A down replica with the only copy

One replica is down, a second still copies a range, and the third loses its disk. The move of the first completed, and it deleted the only copy when it returned.
`FeedRetentionTest` reproduces this.

| Option | Verdict |
| --- | --- |
| Await a down replica for any gap | Rejected. Once changes have expired, a new or restarted replica always has a leading gap. A node takes 4 moves at once, so every replacement would stall. |
| Await it for a gap that follows a stored change, for the retention at most | Chosen. The new voters are in place meanwhile. `drain` ends the wait. |

A leading gap belongs to a replica that started empty and was not ready yet, so a second lost disk is then outside the failure model.
