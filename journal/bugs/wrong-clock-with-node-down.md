# One wrong clock of three took effect if its node started while another was down

Found by an independent tester, a model, in the fix of N7. With the clock 4 minutes ahead, 70 of 100 trucks outlived their removal.

## Cause

The restarted node had two samples, one of them its own, so the median was its own clock.

## Fix

A reply to a clock request also has the sender's samples of the other nodes. The receiver uses one where it has none of its own. If all nodes restart and one stays down, two clocks remain, as in a cluster of two.

## Cost

About 30 bytes per reply.

## Tests

`ClusterTimeTest.wrongClockOfANodeThatStartsWhileAnotherIsDownHasNoEffect`.
