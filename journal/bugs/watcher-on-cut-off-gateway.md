# The Java watcher stayed on a cut-off gateway that sent no frame

Found by an independent tester, a model.

**Cause.** Only a stale frame started the checks. A gateway that cannot open a query sends only keepalives, which also prevent the silence timeout.

**Fix.** A second of keepalives without a frame counts as a stale frame. It does not count as a stalled cut, because a slow first answer would then be abandoned on every gateway in turn. The cost is a health probe per gateway every 100 ms or more while a stream waits.

**Test.** `WatcherTest.leavesACutOffGatewayThatSendsOnlyKeepalives` and `waitsForAFirstAnswerOnlyWhileItsGatewayIsReady`.
