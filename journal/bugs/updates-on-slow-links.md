# Gateways refused updates on links with a round trip over 1 s

**Found by** a tester, a model, with a proxy that delayed all peer links.

**Symptom.** At a round trip of 1.2 s every partition kept its leader and its majority, but updates failed with `has no reachable leader`. Three real gateways acknowledged 64, 0 and 16 of 80 updates.

**Cause.** A slow call makes a gateway poll the replicas for their leader. A poll had 1 s, so no remote claim arrived, and after 2.5 s the partition counted as unreachable.
Also, a call such as a handoff's step was abandoned after 800 ms without a claim. That is less than the gap between claims at a round trip of 900 ms.

**Fix.** A poll stays open for 2.5 s, and is still repeated after 1.5 s. The 800 ms grow by the round trip of the leader's last claim. On fast links both limits for a silent leader are as before.
Real gateways then acknowledged 80 of 80 each. In the first 15 s after the delay began, 74 of 180 updates still failed; the cause was not examined.

**Failed attempt.** The first version repeated a poll after 1 s, and let the end of an old poll postpone the next. One seed of `StrictScenarioTest` then had an answer 3,045 ms old after an inbound loss.
The schedule for a silent node is now the original one. The real runs and the one at 1.4 s used the first version.

**Cost.** A silent node has up to two open polls per caller instead of one. If a leader was slow before it fell silent, a call waits up to 2.5 s longer, unless a successor claims the partition.

## Fixed timeouts

**Symptom.** Updates still failed from a round trip of 1.2 s for new trucks, and 1.5 s for others. Reads of trucks, exports and explanations failed at 2 s.

**Cause.** An attempt had 3 s, a request 5 s, a read 4 s and a Raft request 5 s. A new truck needs up to six round trips, and a read of a truck with an unknown owner as many.

**Fix.** The polls measure the round trip to each replica (`RoundTrips`), and stay open for 5 s. Above 500 ms, a gateway's timeouts for that partition grow in proportion. A Raft request has three round trips.
The estimate is the lower of two samples that do not overlap, and a failed poll deletes it. So a pause, a kill or a cut link extends nothing, and a successor's claim still ends a wait at once.

Three real nodes behind a proxy, with 114 requests of seven kinds through all gateways, from 30 s after the delay began:

| round trip | failed before | failed after | slowest update after |
| --- | --- | --- | --- |
| 1.2 s | 5 | 0 | 5.8 s |
| 2 s | 51 | 0 | 8.9 s |
| 3 s | not run | 0 | 13.8 s |

After three kills, one of them 2 s after a period of slow links, all partitions acknowledged again in 0.24 to 0.31 s, against 0.20 to 0.50 s before.
Without the longer Raft timeout, the simulation answered 8 of 18 reads of a truck at 4.4 s, and with it 16.

**Cost.** While one replica of a partition is slow or starved, a request that cannot succeed there fails later: after up to ten round trips instead of 5 s. A silent node has up to four open polls per caller.

**Open.** In the simulation, single requests fail from 3.6 s, and at 5.2 s all that need a leader: the leader timeout grows to at most 4.8 s.
By the code, a new peer connection needs its TCP handshake within 1 s, and TLS within 5 s. A proxy does not delay the former, and the kernel had no `netem`, so that was not tried.
Also by the code, no handoff starts above 1 s, which affects no answer.

**Tests.** `DelayedNodeTest`, `RoundTripsTest` and `LeadersTest`. `updatesAreAcknowledgedIfARoundTripExceedsFiveSeconds` and `readsAreAnsweredIfARoundTripExceedsFiveSeconds` are expected to fail.
The former test for 1.8 s gave its client 6 s, for two round trips. A gateway that does not know the owner needs four, so its successor allows those and 500 ms.
