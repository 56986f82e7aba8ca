# A node that was declared lost acknowledged entries that it lacked

Found by an independent tester, a model, with `stale_replica_false_acknowledgement.py`, and in the cluster simulation.

**Symptom.** A paused node resumed after a forced recovery. The leader committed updates with one copy, of which two or three of four were lost, and the healthy replicas stopped.

**Cause.** MicroRaft answers an append below the follower's commit index with success at that index, without comparing terms. After a forced recovery, the leader has other entries there.

**Fix.** `ReplicaLink` acknowledges only what a leader of a later incarnation has sent. A replica whose committed entries contradict the leader's stops, counts as down, and is named by `status`.

**Rejected.** Deleting the replica, so that it rejoins by itself. It may hold the only copy of what a mistaken recovery has discarded.

**Cost.** The operator must move that directory aside, as the procedure already said.

**Test.** `ReturningNodeTest.lostNodeThatReturnsAfterTheRecoveryAcknowledgesNothingFromItsOldLog`.
