# A forced recovery starved itself (B10)

**Cause.** A repair's fence leaves an ended handoff in every other partition. Each leader took it for an unsettled one, and retried a settlement every 30 ms at each partition that was still repairing.
With 120 partitions that is up to 14,280 retry loops, each with relays.

**Fix.** A handoff that a repair has ended needs no settlement, because the repair ends it on both sides. It is recognized by a release sequence that equals its freeze sequence. A longer retry delay was not tried: the calls have no purpose.

| three real nodes on 4 shared vCPUs, 120 partitions, one run each | repaired partitions | cores |
| --- | --- | --- |
| before | 18 after 61 s | 3.6 to 3.8 |
| after | all after 56 s | 1.8 to 2.1 |

What remains is the repair itself: each partition makes four passes over all others, one call at a time.

**Test.** `OwnershipRepairTest.handoffsThatARepairHasEndedNeedNoSettlement`. Its random test covers the safety.
