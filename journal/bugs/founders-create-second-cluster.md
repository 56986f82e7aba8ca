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

**Impossible without an explicit step,** if all founders also lose that file or could never write it, and every other node is down. Take two runs. In one, three new machines start with `seeds` {1, 2, 3}, and must
serve without help, as in 0.2.0. In the other, these founders are reinstalled with the same configuration while node 4, which has the data, is off. They read the same bytes and receive the same messages, and node 4 can stay off
for any time. So they create a cluster in the second run too. A founder that refuses whenever it cannot write the file would break every first start on a read-only configuration.

Stopping the new cluster when node 4 appears was rejected. The same messages arise when a cluster was created again on purpose, and a forgotten machine boots months later. It would stop the live cluster, whose updates exist nowhere else.

What holds instead:

- No second cluster arises while a seed or the file names a node with a state, while `initial_node_count` exceeds the empty nodes, or, in all runs tried, while a former member runs.
- Otherwise the two have different ids and refuse each other's calls, so neither changes the other's files. The old node exits, and its message gives the steps that keep the trucks of both.

**Cost.** One synced file per control node and change of the members. A smaller cluster on reused configurations waits until the files are deleted.

**Tests.** `FoundingTest.emptyFoundersWaitForAFormerMember` and `foundersOnNewMachinesRestoreTheClusterOfARunningMember`, and `RecreatedClusterTest`. `foundersOnNewMachinesWaitForAFormerMember` is expected to fail.
