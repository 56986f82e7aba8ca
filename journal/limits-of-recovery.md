# What no node can prevent after a rollback or a recovery (K6, K7)

A node's action depends only on its disk, its clock and the messages that it has received. Each argument gives two runs in which those are equal, but the promises demand different actions. None has a witness outside the cluster, which the brief does not provide.

## Lost nodes that reach nobody (K7): no fix

1. Node 3 has crashed. Nodes 1 and 2 run, and a client sends an update.
2. Node 3 is cut off from them, and the operator has run `recover` on it. The same client sends the same update.

Nodes 1 and 2 must acknowledge in the first run, because one failure is tolerated. So they do in the second. A lease does not help: they would have to renew it without node 3, and then can in both runs. `recover` could wait for their consent, but exists for nodes that are gone.

Clients could carry the generation. That protects only one that has talked to both sides, and never a plain HTTP client, so it was not built.

What can be done is now done: [one contact](bugs/lost-nodes-serve-after-recovery.md) with any node that knows of the recovery ends them, and a restarted replica waits for all voters of its group.

## Nodes that were added after the copies (K6, K7): no fix while they reach nobody

1. Nodes 4 to 6 have replaced nodes 1 to 3, which are switched off.
2. The same, but copies of nodes 1 to 3 run behind a partition.

Nodes 4 to 6 must serve in the first. The copies equal a cluster that was stopped for that time, and must serve too.

Once the two sides reach each other, the later nodes exit if they have just started or were paused, or if the restored node is still their member. Otherwise neither side yields or changes the other's data.
Both then see the same in "the operator rolled back, and forgot nodes 4 to 6" and in "somebody started the old images of drained nodes". The first needs the later side to stop, and the second the earlier one. Stopping both would let any old image end a healthy cluster.

## Copies of all disks from one time (K6): no fix

1. All nodes stop at time A, and start at time C.
2. They stop at A and are copied, serve until B, and the copies start at C.

The disks and clocks are equal. The cluster must resume in the first run, and so does in the second, without the updates of which every copy is gone. The sequences skip the elapsed time, so no cursor or cut is misread.

## Copies from different times (K6): partly possible, and open

If all replicas of one partition return to an earlier copy and the others do not, there are two cases.

- No other partition depends on a lost entry. The disks equal those of a run in which that partition was down, so the argument above holds.
- Another partition depends on one, because trucks were handed off. A truck can then exist twice or not at all, until `recover` repairs it. **This can be detected, and is not.** The dependency lies in a range that the restored partition has skipped.

A fix would make a partition that starts without a running replica ask every other one for that dependency before it serves, and repair if it was skipped. After a power loss, no partition would then resume until all have a leader, which gives up the promise that each resumes with its own replicas.
Asking in the background keeps that promise, but serves wrong answers meanwhile, and misses a dependency that a new handoff has replaced. Neither was built. The failure model requires one intact copy of each update, and `recovery.signal` is the procedure.

`LossyRecoveryTest.copiesOfDifferentTimesAreRepairedWithoutTheOperator` shows this case, and is expected to fail.

## Independent check

A model that did not write these arguments accepts them for K7, and for K6 with copies of one time. K6 with copies of different times is not shown to be unfixable.

Another model checked the other exclusions by reading. It accepts the arguments for K9, K10, K11, K13, K15 and K17, for an old copy of a sole replica (K8), three disks in 12 s (K14), a clock that was set back (K23), unlabelled files (K24) and an accidental collision (K25).
It refuted the rest of K8, K12, K14, K22, K23 and K25, whose fixes are in `bugs/`. That partial updates recreate a truck whose tombstone an old release has expired (K24) is intended, and not impossible to change.
