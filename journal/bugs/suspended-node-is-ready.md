# A node was ready while it was no voter

Found by an independent tester, a model, with `suspended_node_is_ready.py`.

**Symptom.** A node that returned from a network partition was ready during its whole catch-up. A rolling restart then stopped the next node, and writes stopped.

**Cause.** A process that had rejoined once stayed ready, and its own log did not hold its removal.

**Fix.** From a view that suspends the node until one in which each leader has confirmed its return, it is not ready.

**Limit.** A node learns of the suspension with its first report after the reconnection. Until then only a gateway's own probes make it unready.

**Cost.** Readiness after a long absence comes up to two report intervals later.

**Test.** `NodeReplacementTest.nodeThatReturnsFromAPauseIsReadyOnlyAsAVoter`.
