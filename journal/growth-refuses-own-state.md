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

**Cost.** No additional message or write. The remaining costs of the stored rejoins still apply: a node refuses a move that reaches it together with a merge, or after its own restart from mostly unknown control nodes.

**Tests.** `ClusterGrowthTest`. All 7 cases fail without the fix.
