# Log files of 0.1.0 and 0.2.0 named no cluster

[An earlier entry](foreign-data.md) said that these files cannot gain an id. They can: a segment gets a new header and one more frame, so every record keeps its address, and a snapshot is written again.
The first start does that, and leaves the marker `raft/labelled`. After it, a file without an id is refused. `ClusterLabelsTest` shows both refusals on the golden files.

A list of the old files' checksums was considered. It rewrites nothing, but one flipped bit would then stop the node instead of being repaired from other replicas.

**What remains** is a foreign file that was put there before that first start. Its bytes could be this cluster's own, so [no check can exist](../../docs/dev/unlabelled-files.md).

**Also fixed.** A feed whose directory was deleted under a running node creates it again, and copies its changes from another replica.
