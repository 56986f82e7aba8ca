# The rollback of a cluster that had grown from one node did not serve

Found by an independent tester, a model, with `rollback_to_one_node_hangs.py`.

**Symptom.** The restored node waited for nodes that were in neither its `seeds` nor its `data_dir`.

**Cause.** It waits for the members in `node-ID.peers`. Neither its message nor the rollback procedure named that file.

**Fix.** The procedure has the missing step, and the message names the file and the step. The wait stays: the node cannot tell a rollback from an accidental
restore, after which it would acknowledge updates that its cluster never sees.

**Cost.** One more step in such a rollback.

**Test.** `RestoredFounderTest` checks the message, and that the node serves once the file no longer names the others.
