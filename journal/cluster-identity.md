# Cluster identity and versions

## Problem

Version 0.1.0 checked only `cluster_name` and the node id of a peer call. On three real nodes, erased and created again with the same
configuration, a node on its earlier directory became ready, and its Raft logs met the new cluster's: entries of equal term and index
count as equal. Which data survives then depends on the terms: the report of this defect lost all current trucks, and
three attempts here kept them. In the same runs, the feed accepted cursor 18 of the first cluster
once the second had passed it, and began at that cluster's twelfth truck.

## Where the id is kept

| option | verdict |
| --- | --- |
| Only in `cluster-state.gz`, which has had it all along | A corrupt or unsaved file is ignored and fetched again, which would rebind foreign logs. It is the migration source. |
| In each segment and snapshot header | Founders write the control log before an id exists, and every header would change. A node that had only been refused could not go back to 0.1.0. |
| Small checksummed files in the directory, `raft/` and `feed/` | Chosen. One corrupt file does not unbind the node. A single foreign segment copied by hand is not detected. |

Founders replicate control while none has an id. A founder that stops before it is bound discards that log: it may hold a first state
that no later cluster shares, and the node has never held a partition.

## Who gives way

Refusing calls is symmetric and sufficient for safety. Exiting is for the operator's convenience, and was first planned on a refusal by
the control leader. But a foreign cluster of one leads its own control group, and would have ended the right nodes. So a node exits only
while it starts, and only if most other seeds share another id. An empty node joins only if the seeds that answer agree, or most seeds do.

**Wrong guess:** that a node needs its id only once it is a member. A sole voter waits for a Raft answer from its seeds, and an unbound
seed could not give it, so a cluster of one could not grow. A node now binds as soon as it sees an acceptable state.

## A restored cluster of one

A machine image from before the growth has the right cluster id, and a configuration that names no peer. Cut off, it
[acknowledged 3,684 updates](independent-check.md#a-restored-configuration-makes-two-clusters), and both sides went on after they met.

| option | verdict |
| --- | --- |
| Exit at any peer call | A drained node with an old view would end a cluster that has shrunk to one. |
| Compare state versions or Raft terms | Both sides raise their own. |
| Exit at a client's `min_cut` that the partition has not reached | Any reader could end a cluster with a wrong number. Updates carry no sequence. The call gets `OUT_OF_RANGE`. |
| Count *growths*, the admissions of a second member, in the state | Chosen. A process that is configured alone cannot raise the count. |

The members send their growths to a former sole member, ten times a second in all. A restarted cluster of one listens for 1.5 s before it opens
its replicas, and refuses every peer call but control's, so no leader overwrites its log. Members ignore a state with fewer growths.

An operator may correct `seeds` before the sides meet. Diverged entries would then match the cluster's by term and index. So each sole run stores a random id,
a growth records those ids, and a directory whose last id is missing there is refused. One that has not run since its copy rejoins as before.

## Foreign cursors

| option | protects | cost |
| --- | --- | --- |
| A `cluster_id` field in requests | Only programs that are changed to send it | Four requests and their responses |
| A base derived from the cluster id | All programs | Misses a cluster whose id was restored from one gateway's view while all logs began again |
| A base drawn by the first command of each partition's log | All programs, that case too, and a cursor of the wrong partition | Chosen. Sequences have 15 or 16 digits. |

Bases are multiples of 10^11, so the base follows from any sequence and is stored nowhere else, and the index stays readable. There are
90,000 below 2^53. A JSON cut of 40 partitions grows from about 280 to 680 bytes. Packed frames carry differences, and do not grow. Logs of
version 0.1.0 keep base 0: a jump at the upgrade would need the sequence before it to be stored, and helps only between two such clusters.

## Versions

The protocol string includes the partition and control format versions, so nobody has to remember to raise it with them. That is the
whole mechanism for "no replica acknowledges what it cannot apply". A rolling upgrade would need leaders to write the old format until
every replica reads the new one, and two versions of every peer message. It was not built.

Version 0.1.0 compares the target header as a whole. The new version appends its own version to that header, so the old node refuses, and
its message names the caller's version. With the released build, one and two upgraded nodes of three each logged both versions, one
upgraded node could go back, and after the full upgrade all 40 trucks and their feed were there.
