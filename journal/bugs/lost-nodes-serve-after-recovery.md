# F22: nodes that had missed a recovery kept acknowledging updates

Found by an independent tester of 0.7.0, a model. Two lost nodes reached the recovered cluster, and acknowledged 50 updates that it never had.

**Cause.** Only the control leader's announcements told a node of a recovery, and they go to members and seeds. A refused call told its caller nothing.

**Fix.** `NoticeExchange` puts the latest known generation into the trailers of every peer call from another generation. The caller then pauses its groups durably and exits, within one poll of its agent.
A node that knows of a later generation relays it in its own calls, also after its restart, so one contact ends a whole group of lost nodes. A relayed notice does not end a node that is already paused: otherwise the lost nodes could never be recovered together.
The notice has the cluster id, because an empty node could otherwise carry it into another cluster.

**Cost.** No bytes while all nodes are in one generation. 0.7.0 ignores the metadata, so no version is needed.

**Tests.** `RecoverCommandTest.lostNodesExitWhenTheyCallANodeThatDoesNotListThem` and `lostNodeRelaysTheRecoveryAfterItsRestartAndCanBeRecoveredWithTheOthers`.
