# After a suspension, a clock that was behind made a correct node use the time from before it

**Found by** an independent tester, a model.

**How it showed.** Node 3's clock was an hour behind. All nodes were suspended for 15 minutes, and node 2 resumed 12 s after the others. Node 1, whose clock was right, refused current times and gave a booking a time that was 900 s old, so an older update undid it.

**Cause.** Once two of three samples were new, the outdated third one voted again. It lay between the right clock and the wrong one, so it was the median. After a suspension longer than the error, the wrong clock was the median instead.

**Fix.** `ClusterClock` keeps each node's last own sample. When a majority is new after a forward step, and all of those clocks made the same step as the local one, it adds the step to the outdated samples. A sample that a running clock confirms stays. So with at most one wrong clock, a right sample is never moved: one of the two new ones is right, and confirms it.

| considered, not built | why not |
| --- | --- |
| Drop the outdated sample | Two clocks remain, so the node with the wrong one would use it. |
| Add the local step without comparing the steps | A clock that steps wrongly in the suspension would get a second vote. |
| Move a confirmed sample too | The correction of one clock and an equal wrong step of another look the same, and would give the wrong time. |

**What remains** while the third node is away. A clock that is behind by the length of the suspension, within 1 s, confirms the outdated sample, as does one that [stood still](cut-off-node-uses-wrong-clock.md). A clock that falls behind during the suspension, or after its last sample up to 5 s before, makes another step than the right one. The nodes then cannot tell which of the two clocks stepped wrongly, and take the median as before. Both follow from the code; only the clock that stood still has a test.

**Cost.** Two maps with one entry per replica of partition 0. No message and no wait.

**Tests.** `ClusterTimeTest.wrongClockHasNoEffectAfterASuspensionWhileANodeIsPaused`: its four cases with a clock that is behind failed before. `correctionOfOneClockAndEqualWrongStepOfAnotherHaveNoEffect` guards the confirmed sample, and passed before too.
