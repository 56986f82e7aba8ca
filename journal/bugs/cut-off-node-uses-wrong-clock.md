# A node that was cut off from partition 0 used its wrong clock

**Found by** a reviewer, a model, in the [fix for suspensions](suspension-gives-old-times.md).

**How it showed.** Of six nodes, a leader reached no replica of partition 0, and its clock stepped 240 s forward. All 20 trucks that it then booked ignored a later update with a current time. An isolated gateway accepted a time that was a day ahead.

**Cause.** From its own clocks a node cannot tell a forward step from a suspension. After 1.5 s without a majority of new samples it assumed a suspension. A node that started without those replicas also used its own clock.

**Fix.** Such a node reads the clocks of all partition nodes (`ClockReadings`). It takes a time that two of them share, or else one of them and its old samples. After a forward step it assigns no time until it has one. That wait needs no limit: a leader that can commit reaches a follower, and so another clock. A reading is a range as wide as its round trip, up to 10 s, so a slow link ends the wait too. After a start, a leader with followers waits for one other clock.

| considered, not built | why not |
| --- | --- |
| Wait for partition 0 | Two failed replicas would block the writes of all partitions. |
| Keep the old samples | They are too low after a suspension. |
| Take the clock of the control leader | That is one clock, and it may be the wrong one. |

**Cost.** While a node lacks the samples, it asks every partition node every 5 s, and the silent ones twice a second until three have answered. Its writes wait if no two reachable clocks agree and none agrees with the old samples. A reading over a slow link can be wrong by its round trip. Plain operation sends no further message.

**No fix is possible** if only two clocks are reachable, and one stood still during a suspension. That clock agrees with the old sample of the third node. Both nodes then read exactly what they read if the other clock steps forward wrongly and nothing is suspended, where they must take the lower time. They could only refuse in both cases, so one wrong clock would stop a cluster that has a node down.

**Tests.** In `ClusterTimeTest`, the four with `WithoutPartitionZero` in their names and `isolatedGatewayWithAWrongClockAcceptsNoFutureTime`. Six of their cases failed before. `clockThatStandsStillInASuspensionWhileANodeIsDownHasNoEffect` shows the impossible case, and is expected to fail. On real processes, 20 of 20 updates were superseded before and none after; nodes that resumed 2 s apart still undid no booking.

`nodeThatResumesBeforeTheOthersUsesNoOldTime` accepted `UNAVAILABLE` for its first update. It now also accepts that code for the request, which is how a gateway that cannot yet check a time answers.
