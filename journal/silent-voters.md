# Silent voters

## Problem

A restarted replica cannot tell that its disk is current, so it waits for a report from every voter. With one node of three
dead, a clean restart of a second therefore left no partition with a leader, for as long as the first stayed dead.

## Options

| option | verdict |
| --- | --- |
| Trust a disk after a clean shutdown | Rejected: a copy of a cleanly stopped directory looks the same, and can be old. |
| Keep the silent node as a learner | Rejected: a restart in a group of two also waits for learners, which may have been promoted. |
| Each leader removes its silent voters alone | Rejected: control also changes the membership, and an empty disk needs a placement that agrees with it. |
| Replace the node after 10 s | Needs a spare machine, and copies every replica after each slow restart. |
| Control suspends the voter, and the leader confirms the silence | Chosen. The node stays a target, so placement, replacement and its data are unaffected. |

With one node dead for 15 s, writes resumed 3.2 s after the second node's process was launched, 4.0 s with a fourth node, and 4.4 s with an
empty disk. Each is one run, with 8 partitions on a shared 32-vCPU AMD EPYC.

## What two voters do to durability

An acknowledged update had two copies at least, and still has: the quorum of two is two. An update that only the dead node and
one other held reaches the third before the removal commits, because that entry follows it in the log. So the removal repairs
the copy count. One voter would halve it, and is never planned.

The cost is availability. Before, a node that was only cut off could return and form a majority with either other node. Now it
must first be added back, which takes both. Three guards keep that window short:

- The leader refuses the removal while it hears the node. Otherwise one broken link to the control leader would take all fault
  tolerance from every group.
- `/readyz` waits until the node is a voter. Catching up as a learner would let a rolling restart stop the next node too early.
- A clean stop waits for a removal or return that is due.
