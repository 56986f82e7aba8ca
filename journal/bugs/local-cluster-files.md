# N69: `cluster stop` stopped nothing, and `cluster start` overwrote configurations

Found by an independent tester, a model, with `cli/moved_running_cluster.py` and `cli/missing_cluster_file.py`.

**Symptom.** After a rename of the directory, `cluster stop` exited with 0 while the nodes ran. Without `cluster.json`, `cluster start` replaced the nodes' configurations.

**Cause.** A process was recognized by the absolute path in its command line, and a cluster by `cluster.json` alone.

**Fix.** A listed process also counts if its former configuration is gone, or if it writes to this directory's log, so a copy never stops the original. `cluster stop` fails if a node's directory is still locked.
`cluster start` refuses while nodes use the former path, and rebuilds a missing `cluster.json` from the configurations and the running processes.

**Cost.** None.

**Test.** `ClusterDirectoryTest`.

A later tester, a model, saw `cluster stop` stop nothing when `cluster.json` was `{}`. A file that lists no node now counts as missing (`findsTheNodesIfTheClusterFileListsNone`).
