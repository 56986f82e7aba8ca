# N31: control could not be restored after a founder was replaced

Found by an independent tester, a model, with `operator/founders_cannot_restore_after_replacement.py`.

**Symptom.** Nodes 1, 2 and 5 lost their disks and never restored the view. `status` showed 0 of 0 partitions and exited with 0.

**Cause.** The restore required the control group's first members, and a leader without a state answered with an empty status.

**Fix.** A control host without a log asks the other hosts (`FoundingSurvey`). It joins any replica that exists. If no voter has one, the voters create a new group, whose members the restored state names. A replica of an
earlier group is deleted. While there is no state, the status comes from the nodes, has no control leader, and names the awaited nodes.

**Limit.** If the only reachable view predates a move of the whole control group, and that group is down with intact disks, founders without `node-ID.peers` create [a second control group](old-view-creates-second-control-group.md).

**Cost.** One round of calls before an empty control replica opens.

**Tests.** `FoundingTest.controlIsRestoredAfterAFounderWasReplaced` and `statusNamesTheControlNodeThatARestoreWaitsFor`.
