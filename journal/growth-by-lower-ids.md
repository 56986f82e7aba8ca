# New nodes with lower ids created a second control group

Found by an independent tester, a model, with `growth_with_lower_ids_is_not_recorded.py`.

**Symptom.** Node 9 grew by nodes 1 to 3, which started first. No growth was recorded, so a later restored image of node 9 served alone for good. In the simulation, both control groups also stayed, and the cluster never grew.

**Cause.** The new nodes were the founders, and did not wait for a seed that is no founder. Their control group restored node 9's view as if its control log were lost.

**Fix.** Founders wait for every seed, unless those that answer reach `initial_node_count`, or a node that is no seed has reported to any founder. A first state would have waited for as much.

**A bug of the first fix,** found by another tester. Each founder counted only its own reporters, so a node with one seed could not stand in for a missing one. That start also hung in 0.3.0, because a founder without a view did not pass on
the leader's address. `firstStartSucceedsIfANodeWithOneSeedReplacesAMissingSeed` shows both.

**Rejected.** Recording the growth in the restored state leaves the two control groups.

**Test.** `FoundingTest.machineImageExitsAfterAGrowthByLowerIds`.
