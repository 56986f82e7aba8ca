# N33: `drain` returned while the node was a control voter

Found by an independent tester, a model, with `operator/drain_ignores_control_replica.py`.

**Symptom.** `drain` exited with 0, the operator stopped the node, and control lost its majority.

**Cause.** The status did not list the control replicas, so the command could not wait for them.

**Fix.** The status has `control_replicas`. `drain` waits for them and for a control leader, prints the problems meanwhile, and repeats a drain that a restore has lost. `status` exits with 1 for any problem.

A related lead was real: a drained node that restarted within 5 s stayed draining. The flag now ends with the process, unless the node still has work.

**Cost.** With another voter down, a drain lasts until that voter is back or replaced.

**Tests.** `ClusterVerdictTest` and `NodeReplacementTest.drainedNodeThatRestartsAtOnceRejoinsAsANewNode`.
