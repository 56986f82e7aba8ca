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

Reading from another replica covers one lost disk. It does not cover three replicas that are replaced one after another, as when a cluster grows, so a replica also copies what it lacks. Three moves that finish faster than the copy can still lose the range. The result is then `OUT_OF_RANGE`, never an incomplete page.

The first repair loop continued from the end of each copied page. It skipped a gap when the page overlapped a later file, which hides the rest of the page. It now searches again from the start of the gap.
