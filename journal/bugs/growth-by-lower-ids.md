# New nodes with lower ids created a second control group

Found by an independent tester, a model, with `growth_with_lower_ids_is_not_recorded.py`.

**Symptom.** Node 9 grew by nodes 1 to 3, which started first. No growth was recorded, so a later restored image of node 9 served alone for good. In the simulation, both control groups also stayed, and the cluster never grew.

**Cause.** The new nodes were the founders, and did not wait for a seed that is no founder. Their control group restored node 9's view as if its control log were lost.

**Fix.** Founders wait for every seed, unless those that answer reach `initial_node_count`, or a node that is no seed has reported to any founder. A first state would have waited for as much.

**A bug of the first fix,** found by another tester. Each founder counted only its own reporters, so a node with one seed could not stand in for a missing one. That start also hung in 0.3.0, because a founder without a view did not pass on
the leader's address. `firstStartSucceedsIfANodeWithOneSeedReplacesAMissingSeed` shows both.

**Rejected.** Recording the growth in the restored state leaves the two control groups.

**With `initial_node_count` of 3 or less,** a lead of another model, the founders do not wait. The simulation showed the old bug if node 9 reported before their first state: its control replica was still fenced, so they restored its view.
A sole control voter now always blocks the restore. That alone left node 9 without a leader, because its rejoin gate took the founders' stateless group for the successor of its own. So founders delete that replica when they see a view with a sole voter.

If they have created their first state before node 9 starts, they are a new cluster, which that setting asks for: the run equals a first start with one seed absent. Node 9 keeps its directory and exits, as any node of another cluster does.

**Cost.** A first start waits for every seed unless `initial_node_count` is lowered or another node stands in, and surveys them every 100 ms until then. Nothing changes in a running cluster.

**Test.** `FoundingTest.machineImageExitsAfterAGrowthByLowerIds`.
