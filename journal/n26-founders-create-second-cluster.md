# N26: empty founders created a second cluster

Found by an independent tester, a model, with `operator/founders_create_second_cluster.py`.

**Symptom.** Three founders with empty disks started before the node with the data, served 0 of 300 trucks, and that node was advised to empty its directory.

**Cause.** Everything that a node knew of its cluster was in `data_dir`, so its loss looked like a first start.

| option | verdict |
| --- | --- |
| An explicit founding step | Safe in every case, but no deployment that follows the documents of 0.2.0 could create a cluster any more. |
| A marker beside the configuration that forbids founding | Breaks the documented way to create a cluster again, by emptying every directory. |
| The members beside the configuration (`PeersFile`) | Chosen. The founder waits until one of them has a state, or all have answered without one. |

No message advises emptying a directory that may hold the only copy.

**Still open.** If all founders also lose that file, or could never write it, their inputs equal those of a first start, so no rule can tell them apart. An `initial_node_count`
of the cluster's size prevents the second cluster. Otherwise the old nodes exit and keep their data. To close this, `FoundingSurvey.surveyCluster` would return founders only for a
process with a one-time flag, which `cluster start` and `demo` would pass when they write the configurations.

**Cost.** One synced file per control node and change of the members. A smaller cluster on reused configurations waits until the files are deleted.

**Tests.** `FoundingTest.emptyFoundersWaitForAFormerMember`. `foundersOnNewMachinesWaitForAFormerMember` is expected to fail.
