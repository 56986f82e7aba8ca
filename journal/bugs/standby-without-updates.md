# Without updates a standby kept every move, or was discarded

Found by an independent tester, a model. A takeover after 500,000 moves evaluated them for 12 s. After 30 s without an update, a failover reset the queries.

**Cause.** The ages of the tail and the retention of a standby both counted from the last cut, and an idle fleet has no new cuts.

**Fix.** The tail ages from its last record of any kind, and retention counts from the end of the stream. A held cut keeps later cuts in the
tail, but not the records of moves that precede them. There is no cost.

**Tests.** `ZoneLogTest.pastMovesLeaveTheStandbyWithoutCuts` and `retentionCountsFromTheEndOfTheStream`.
