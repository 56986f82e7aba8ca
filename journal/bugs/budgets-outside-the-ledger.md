# Budgets and fixed limits ignored the rest of the heap

K28, from the journal of earlier releases, and a model's review of 0.7.0. No run of 0.7.0 is known to have ended a node this way.

**Cause.** Each budget was bounded only separately, and several limits were the same for every heap.

| allocation | before | now |
| --- | --- | --- |
| Bodies, decoded requests, unread responses, unsent changes | Shares of the heap that add up to 66% | Also limited by the free heap, down to an eighth |
| Uncommitted updates | 16 MiB per partition | Also 1/8 of the heap per node, and the free heap |
| Frames that a gateway keeps for promotions | 8 per zone and event loop | Also 1/16 of the heap, and the free heap |
| Exports, partial commands, deltas with details, filters, the cache of owners | Own limits | The same, and counted |
| Queues of the change feeds | 8 MiB per partition | 1/32 of the heap per node, and counted |
| Raft's proposals; a peer's queue; unsynced frames of the log | 128, 32 and 64 MiB | 1/8, 1/32 and 1/32 of the heap, with floors |
| Snapshots being downloaded | 3 at a time | As many as fit in 1/32 of the heap, from 1 to 3 |

**Still outside the sum:** Raft's queues and snapshots in transfer, which are only limited, and a message between its arrival and its charge. A candidate batch is reserved by its sender, but not by its receiver before it is parsed.

**Cost.** In a full heap, a request with a body of over 1/32 of the heap, or 16 MiB, is refused.

**Test.** `ZoneAccountTest.requestsTakeOnlyFreeMemoryAndFailNoZone` covers the mechanism. The lower fixed limits have no test of their own.
