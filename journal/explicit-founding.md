# Only `skyline init` creates a cluster

## Problem

Up to 0.6.0, founders with empty disks created a cluster when a survey of their seeds and of a peers file found no state. Four releases patched
that survey, and three expected failures remained in the simulation:

| case | result in 0.6.0 |
| --- | --- |
| Founders lose `data_dir` and the peers file, and start first | A second, empty cluster acknowledges updates. |
| An image of a grown cluster's first node starts with its old configuration | It acknowledges updates alone until a member reaches it. |
| Drained founders start empty beside a gateway with an old view | A second control group, whose log later undid a drain. |

In each case the node's disk, configuration and network are bit for bit those of a legitimate start. No survey can separate them.

## Decision

The operator creates the cluster, and a cluster of one node never grows. `FoundingSurvey`, `PeersFile`, `SoleMemberFence` and `GrowthExchange` are deleted.

| option for `init` | verdict |
| --- | --- |
| A flag of the node, such as `--new-cluster` | It stays in the service file, as `--force-recovery-without` did. |
| A call that permits founding in memory; the first state draws the id | No stored permission can be replayed from an image. But founders would still replicate control without an id, and discard that log at a restart. Two crashes after the first state then leave a view without a control log, which needs a recovery. |
| Each founder syncs one id before it opens the control log | Chosen. A crash at any later time is an ordinary Raft restart. |
| A repeated `init` draws a new id and replaces a pending one | Two concurrent runs can each win some founders. Adopting the first founder's id needs no replacement. |

`init` waits for every seed, not only for the founders: a silent seed is exactly the one that may have the cluster.

The first state is `initializing` until control has recorded a leader of every partition, and no gateway opens before that. Earlier, a partition could
acknowledge updates while its placement still said that it had never had a leader, and so could be founded again on empty disks.

## What replaced the peers file

The file also let an empty node find a cluster whose other members are not its seeds. Now the members find the node: the control leader announces
itself to silent seeds and members, and a node remembers the last peer with a later state that has reported to it.

**A bug of the first version.** A node without a control replica redirected reports to the first host in its view. If that was itself, its reports never
reached another candidate. This was harmless while such a node always created a group within a second.

## Directories of earlier releases

A directory of 0.6.0 with one member is the same before and after its cluster grew elsewhere. So each needs one confirmation, which is stored in the
directory and withdrawn when a node with the same cluster id makes contact. `cluster start` confirms by itself if its directory configures one node.
Such a directory never rejoins the grown cluster, as it could in 0.6.0 by its run ids. It is replaced by an empty one.

**The same kind, with two members.** A node that is its own only seed and has the only copy of a partition was not covered by the rule for one member:
add a gateway, take an image, add two hosts. At a start it now waits for the members of its view. And a cluster no longer shrinks to one member.

## The unreadable trucks that were seen once

One of eight runs of 0.6.0 that restarted a grown cluster's first node on its directory from before the growth ended with all 15 trucks unreadable, without a log.
The cause was not found. The case cannot arise now: that directory opens no replica beside the cluster, so its log never meets the others.
`SingleNodeUpgradeTest` shows this on directories that 0.6.0 wrote, with the old and with the current seeds, and reads the trucks afterwards.
