# One delayed node stops every partition that it leads

Found by an independent tester (a model).

**Symptom.** With a one-way delay of 550 ms on one node's links, the two healthy gateways refused all reads and updates
of that node's partitions. Dropping all its packets was harmless.

**Cause.** The leader timeout grows with the round trip, up to 4.8 s, so no election started. The gateways' timeouts are
fixed at about 1 s.

**Fix.** `DelayedVoters` moves the leadership. A follower whose every round trip to the leader has taken 300 ms or more
for 5 s probes the other voters. If it forms a majority with those that answer four times faster, it says so in its
append results. A leader that hears this from a majority steps down and pauses its campaign. A leader refuses a transfer
to a voter that is delayed by the same test, so the balancer cannot move the leadership back. Safety is not affected,
since a leader may step down at any time.

**Rejected, from the code.**

- Longer timeouts in `Leaders`: an update takes two round trips, so a somewhat longer delay would exceed the 3 s of a
  batch, and no answer would be fresh.
- Stepping down on the leader's own round trips: if all links are slow, as in an overload, every leader would.
- A leadership transfer: it times out after 600 ms, which can be less than one round trip.

**Cost.** The partitions are slow or unavailable for the 5 s and one leader timeout. The balancer keeps requesting the
refused transfer. A delay on only one of the leader's links, or on all nodes, moves nothing. Control [moves the zones](slow-node.md) of a delayed coordinator.

**Test.** `DelayedNodeTest`, with one-way delays of 200 to 1,500 ms.
