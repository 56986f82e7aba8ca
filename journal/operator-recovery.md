# `skyline recover` replaces forced recovery and control's merges

## Problem

Up to 0.6.0, three mechanisms went on after a loss. `--force-recovery-without` had to be passed to each waiting node at a restart, stayed armed in a service file, and
needed a running majority, so the operator first built empty nodes under the lost ids. Empty control nodes created a new group and restored the newest view by themselves.
And a control leader merged later placements from the nodes' views. The last two guessed: an old view and a lost control group look the same, as do control on old disks and a node
from after a rollback. Each wrong guess had received its own rule, in `ViewOffers`, `StateMerge` and the founding survey.

## Decision

One command decides, once, and starts a generation that every peer call carries. Control adopts nothing from a view. It counts a node with a later placement as silent, and says so.

| way to rebuild a group | verdict |
| --- | --- |
| Keep the gate's list of lost nodes, and set it by a call | It still needs a running majority, and the list has no end. |
| Rewrite the logs of stopped nodes | Needs a stop of every survivor, also of those whose groups work. |
| Make the best replica the only voter, and delete the others | Destroys copies, and leaves one copy of new updates until each partition has been copied twice. |
| Pause the group on all survivors, then hand the best replica two membership entries as from a leader of a new incarnation | Chosen. MicroRaft treats them as any append, and the other survivors pass the unchanged gate. |

The pause must be durable. With a lease or a flag in memory, two survivors could elect a leader and acknowledge updates after the best log was chosen, and the new incarnation would then discard those.
The same file, `recovery.signal`, pauses a node that a recovery has left out, and lets the operator hold back copies from different times. The old option did the latter by being present at the first start.

Control is rebuilt like a partition, from its best log, and its first leader commits the planned state. So its initial members never change, and the surveys for them are gone.

A stream from a lost node that was only paused is muted, not cancelled. gRPC throws in the sending thread when another thread has closed the call.

The generation's number follows the operator's clock. A counter cannot order the recoveries of two histories, and the later decision must win.

## What stays, against the plan

`RollbackFence` and `RejoinRecorder` stay. With generations they would be needless if every rollback ran `recover`. But a rollback of all disks looks like a restart, so nothing enforces that, and
without them the later nodes would overwrite updates that the restored ones had acknowledged. Their one false refusal, of a node that was replaced after it had served without control, now ends when all former co-hosts have followed the move.
If those are gone too, the node's disk and everything that it can reach equal those of a restored node whose peers are down.

## New addresses without a leader

A control voter at a new address could not be recorded without a leader, whose election needed it. The other voters now follow it themselves. In memory alone that is unsafe: a voter that restarts forgets, and forms a majority with the old process.
So each stores the address first, and follows only a process whose replicas still wait for it.

## Speed of the repair

Each repairing partition makes about five calls to every other one. They ran one after another, and only four partitions per node may scan at a time.
Three nodes on 4 shared vCPUs, 120 partitions, 4,000 trucks, two nodes killed and one restarted, from the command's start to its end:

| repair | time |
| --- | --- |
| 0.6.0, whose settlements starved it | under 30 partitions in 120 s |
| Without those settlements | 52.8 s |
| And 32 calls at a time | 17.6 s |

Both later times include 2 s in which the command lets groups elect leaders. Each is one run on a loaded host.

With 300,000 trucks and one survivor it took 41.4 s. Every repair scanned all partitions, and then asked each for all of its own ids on the Raft thread, so the work was partitions times trucks.

Now one scan per partition serves all repairs (`ClaimReader`), and an id goes only to the partitions whose Bloom filter (`IdFilter`) or whose pointers name it.
The same case took 24.9 s and 80 CPU seconds at 7cc69796, and the export then had each of the 300,000 trucks once. That is one run on 4 vCPUs of a host with a load average of 105.
A control run of the old repair was starved by another job, and timed out after 97 CPU seconds with no partition serving. So 41.4 s, from another host, is the only time to compare with.
The calls still grow with the square of the partitions. Not measured: 5,000,000 trucks.

## Bugs of the first version

- A paused replica had no local report in its new gate, so the first answer after the pause stopped it.
- A new leader counted as serving before it had committed the entry that begins its repair, so the command could end early.
- Found by an independent tester, a model: the command knew only the addresses in `seeds` and in the named nodes' views. With control on a disk from before the hosts had joined, it could not reach them, and without them it recovered an empty fleet although they were running. Each node now also reports its recent callers.
