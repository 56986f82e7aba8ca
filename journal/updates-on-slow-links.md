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

**Open.** In the simulation, updates succeed at 1.4 s and fail at 1.8 s: an attempt needs two round trips, and has 3 s. By the code, the quorum check of a read or a new handoff has 1 s.
Those timeouts also bound the failover from a silent node, and were not changed. The requests fail with `UNAVAILABLE`.

**Tests.** `DelayedNodeTest.everyGatewayAcknowledgesUpdatesIfAllLinksAreSlow` and `LeadersTest`. `DelayedNodeTest.updatesAreAcknowledgedIfTwoRoundTripsFitTheRequestTimeout` is expected to fail.
