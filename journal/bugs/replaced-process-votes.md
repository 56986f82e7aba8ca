# N27: a replaced process voted with its old log

Found by an independent tester, a model, with `operator/replaced_process_votes.py`.

**Symptom.** A paused node was replaced under its id and resumed. When the replacement crashed, the old process got the id back and elected a leader that lacked 100 acknowledged trucks.

**Cause.** Control gave a silent id to any reporter. The old process had never restarted, so the rejoin gate did not apply to it.

**Fix.** A member records its process, the 16 before it, and the version since which it has its address. `ProcessFence` ends a listed process, and any process whose directory held the id at an
earlier address. Peers refuse Raft streams from those, and from an address that does not hold the id. A process is registered only if it knows its predecessor, so a late report of a dead one
cannot end its successor. A new control leader gives the holder 5 s to report.

**Rejected.** An id per directory would refuse a restored backup, which the failure model allows. A counter per process would end healthy nodes after a control restore. So a restart on a replaced directory at the
*same* address counts as an old disk: it passes the rejoin gate, and ends the other process.

**Cost.** One state version per restart, up to 150 bytes per member, and 5 s before a node is registered at a new address.

**Tests.** `NodeReplacementTest`. The simulation now routes by address, so two machines can have one id.
