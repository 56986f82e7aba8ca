# N25: the last seed acted as a cluster of one

Found by an independent tester, a model, with `operator/last_seed_acts_as_cluster_of_one.py`.

**Symptom.** After the documented removal of the other seeds, node 1 refused its members' reports. With an empty disk it founded a second cluster and acknowledged updates.

**Cause.** `seeds` alone decided whether the node was a cluster of one.

**Fix.** A leader refuses other nodes only while its state has one member. An empty founder first asks the members in its `PeersFile`: see [N26](founders-create-second-cluster.md),
whose limit applies here too. The procedure now replaces a seed instead of removing it.

**Cost.** As for N26.

**Tests.** `FoundingTest.lastSeedLeadsControlForTheOtherMembers` and `lastSeedRejoinsWithAnEmptyDirectory`.
