# A growing cluster refused its own control state

Found by a tester, a model, on real processes without any fault. It is a regression of [the stored rejoins](rollback-without-control.md), and was never released.

**Symptom.** A cluster of one or two that restarted with new nodes never grew. Its old nodes logged that they had run on a restored copy, and advised moving the only `data_dir` aside.

**Cause.** The old nodes stored the rejoins of their partitions. One planning round then admitted a node, and added it to the control group and to the partitions.
`RollbackFence` treated every moving control group with an unknown host as one of an abandoned history. Only the refused state could have removed the stored rejoins.

**Fix.** Unless it comes from a merge, the node accepts the state in two more cases:

- The control group has all the hosts of the view, and one more. That host is no majority.
- The state contains the last epoch of a view that control has confirmed to this process. This covers a node that misses several versions. A group moves only after its leader has reported, and the response confirms that node's view.

**Rejected, not built.** Accepting every move that has only begun would let a history that was abandoned during a move overwrite the partition.
Delaying moves in the planner would delay repairs, and a follower can store its rejoin after its last report.

**Second fix.** A node still refused a move that reached it together with a merge, or after its own restart from mostly unknown control nodes. If all hosts of a partition stopped just as it began to move, they refused for good, and had the only copies.
The node now follows any state whose moves keep all known hosts, once each added host has answered that it knows no committed membership change. Such a replica is no voter and was no committed learner, so it cannot replace the log.
The messages that advised moving `data_dir` aside or erasing it now say to keep it, because it may hold the only copy.

**Open.** A replica that was *replaced* while its node was down with a stored rejoin is still refused in those two cases, so that node needs another `data_dir`. Its peers have all its updates.
No fix was built: the node has the same disk and receives the same state as a restored node that meets the later nodes, which must refuse. Telling them apart needs an id of the rejoin in the log and in the state.

**Cost.** One membership request per added replica and report, only while the node would otherwise refuse. It delays the report by up to 1.5 s if that host is unreachable, and the node learns that host's address.

**Tests.** `ClusterGrowthTest`. Its first 7 cases fail without the first fix, and `hostsFollowAMoveThatBeganAsTheyStopped` without the second. No test has a merge during such a move.
`ControlRestoreTest.nodeThatHasServedWithoutControlReturnsAfterControlHasBeenReplacedToo` is expected to fail.
