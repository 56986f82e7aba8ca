# Clocks fail closed

**Problem.** Six fixes of `ClusterClock` ([1](bugs/wrong-server-clock.md), [2](bugs/wrong-clock-with-node-down.md), [3](bugs/stale-clock-sample.md), [4](bugs/suspension-gives-old-times.md), [5](bugs/cut-off-node-uses-wrong-clock.md), [6](bugs/suspension-with-slow-clock.md)) left two wrong answers in the README.
Each fix guessed which of two clocks was right, from old samples of a third. The class had 13 mutable fields, two sampling modes, and one instance per role.

**Decision.** A leader assigns a time only while a majority of its own voters agrees with it. [docs/dev/clocks.md](../docs/dev/clocks.md) has the states and the proofs.
The state is a function of the current samples, so no sequence of events can leave it wrong.

| option | result |
| --- | --- |
| Compare with the replicas of partition 0, as before | Needs a fallback for a node that is cut off from them. A leader's own voters are reachable whenever it can commit, so the fallback, the relayed samples and the start timeout all go. |
| An outvoted leader uses the time of the other two | Not built. It saves the transfer, but the time then rests on that node's monotonic clock and on samples up to 5 s old, and an operator has no reason to repair the clock. |
| Fail the whole batch while the clock is unconfirmed | Not built. A batch mixes clients, so one update without a time would block the trackers. Screening cannot refuse single updates either, because a resent batch may have been executed. So the entry carries `clock_status`, and the state machine refuses. |
| Keep the 5-minute check in the gateway | Needs a second clock comparison, with a choice of whose clocks. In the partition it is one comparison per update, and a gateway's clock decides nothing. |
| Refuse updates with a time too while two clocks disagree | Not needed: the lower of the two is a lower bound of the real time. If the wrong clock is behind, that bound refuses current times, so the last confirmed time plus the monotonic time since raises it. |
| Sample after each update's arrival | Built last, see below. It closes the last second after a suspension that stops the leader's wall clock, and doubles the round trips of every update without a time. |

**Wrong guess.** The first version kept the last confirmed time only in memory. `wrongClockOfANodeThatStartsWhileAnotherIsDownHasNoEffect` failed: the restarted node, a day behind, became the leader and refused current times.
It now also learns that time from the entries that it applies. A partition without a recent entry still refuses them, with `UNAVAILABLE`.

**Costs.**

- With one node down and one wrong clock, updates without a time are refused. Before, they got the right time in most such cases and a wrong one in the rest.
- An update of a new truck whose time is too far ahead leaves a directory entry without a row, as a timed-out update does.
- One small call per second to each node that shares a partition, instead of six calls per 5 s.

**On real processes** under libfaketime, a client sent 20 trucks per round an update without a time, an older one, a current one and one 400 s ahead.

| clocks | result |
| --- | --- |
| One of three off by +240 s, -1 day, or +1 day from its start | All 380 checks had the right order. The slowest request took 59 ms, and the wrong node led nothing afterwards. |
| One wrong and one node down, or a cluster of two | `UNAVAILABLE` for updates without a time, within 1.5 s. All current times applied, and no future one. |
| Two of three a day ahead, or the only clock a minute ahead | Current times were superseded until the correction, and applied after it. |

**Throughput.** One pair of runs of `independent` at scale 0.05 on 4 shared vCPUs used 2.65 server cores before and 2.64 after, with a median acknowledgement of 56 and 54 ms. Two other pairs did not finish within their timeout of 100 s in either version, on a busy machine.

**Changed tests.** In `ClusterTimeTest`, the cases with one wrong and one silent node expected the right time. They now expect `UNAVAILABLE` for an update without a time and for a future time, never `INVALID_ARGUMENT` for a current one, and the right time once a majority agrees again.
After a suspension of all nodes, a current time now applies instead of getting `UNAVAILABLE`. `WrongClockTest.clockThatIsStillAheadBlocksNoUpdate` is the first proof's case; its successor checks the recovery.
`ClockAgreementTest` and `ClockComparisonTest` are new.

## The last second after a suspension

The first version listed this case as a limit of sampling, but a system can tell it apart, so it was a bug. In `clockThatStandsStillInASuspensionAssignsNoOldTime`, a leader
whose clock stood still for 4 minutes gave a booking an old time, and a report from 5 s before the booking then undid it.

| option | result |
| --- | --- |
| Compare with the gateway's clock, which the batch could carry | No round trip, but no evidence if the gateway is the leader's node. Not built. |
| Drop all samples when a peer's clock steps | The step is seen only at the next sample. One wrong follower would also stop updates for a moment at each of its steps. Not built. |
| Hold the batch until later samples confirm the clock | Chosen. One round trip for updates without a time, and none for the others unless they queue behind one. |

Requests are ordered by a counter. The monotonic clock cannot order them, since it reads the same before and after the suspension.
`newLeaderAssignsTimesWithoutANewSample` asserted the opposite of this rule, and now checks an update with a time.
