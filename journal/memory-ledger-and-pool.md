# One ledger and one pool for memory

## Problem

Twelve classes counted the heap, and nine counted bytes in transit. Zones and partition engines each kept a sum, read the other's through a supplier, and corrected it after full collections on their own.
Six budgets each kept a total, a share per holder and a flag for holders that had ended. Two of them had their own definition of a stalled transfer.

## Design

| class in `memory` | replaces |
| --- | --- |
| `HeapLedger` | `HeapLimits`, `CandidateMemory`, the sums of `ZoneMemory`, and the suppliers between the roles |
| `ZoneAccount` | `ZoneMemory.Account` and `DetailBudget` |
| `HeapProbe`, `JvmHeapProbe` | `HeapCorrection`, `HeapGenerations`, `FullCollections`, and three methods of `NodeRuntime` |
| `BytePool` | `BacklogBudget`, and the counting and eviction in the budgets for bodies, responses, partial commands and streams |

An account of a pool may have a deadline, past which it is stalled. A full pool evicts stalled accounts in the order of their deadlines. The limit on concurrent large uploads is a pool too, with a charge of 1.

Aborting only as many stalled uploads as needed failed `GrpcApiTest.stalledUploadsYieldToALargeRequest`, so all are aborted, as before. One rule changed: among stalled connections, the one that stalled first is reset, where it was the largest.
The tests of all refusals changed only in their names and constructors.

## What was not gained

**The code shrank by only about 130 lines of 2,100.** The counting was a small part. The rest is policy, and a test shows each rule: when a stream may open a query, which zone fails, which address gives way.

| rejected | reason |
| --- | --- |
| One pool instance for all bytes of a gateway | Unread responses could then refuse uploads, and each kind needs another action at the limit. |
| `AnonymousBudget` on a pool | It evicts by address and then by connection, and three quarters of it limit connections and CPU time. |
| Dropping the check for contiguous memory | Nodes on one core use the serial collector. It goes once `BlockStore` uses chunks, together with the reservations of arrays and the allowance for an engine's copy, about 150 lines. |

A scan of the class files for methods without a caller found four, with 40 lines. The server will not reach 52,000 lines by deleting dead code.
