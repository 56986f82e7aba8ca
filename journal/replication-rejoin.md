# Rejoin

## Problem

Raft assumes that a disk keeps what it synced. In the [design study](design-study.md), a replica that returned with an old disk made Ratis
lose 10 of 20 acknowledged writes. MicroRaft has no protection either.

## Options

- **A new member id at each start**: remove the old id, then add the new one. The design study measured about 200 ms per
  group with Ratis. It needs a second mechanism for a whole-cluster restart, and each start costs membership changes.
- **Follow the leader at once, and only withhold votes.** This was the first idea, and it is wrong. The replica may have
  voted for a new leader and forgotten it. Its acknowledgements then give the old leader a majority too.
- **Hear from a majority of the others.** With three replicas that is both of them. With five it is unsafe without more
  bookkeeping: the candidate that holds the forgotten vote may be the one that was not heard.
- **Chosen: hear from every other voter**, then act as if holding the highest term and the best log. One rule covers the
  first boot, one restart and a power cut. It takes one round trip and no log entry. docs/dev/replication.md has the argument.

The price: a node that restarts while another member is down waits, even after a clean shutdown. A marker of a clean
shutdown would not help, since a restored backup has one too.

## What failed

- A group founded on one node and then grown: its emptied founder has nobody to ask. The current placement now counts
  as voters in that case.
- MicroRaft elects a sole voter without sending a message, so filtering messages did not stop it. The first fix hid the
  membership during the start, but left a quorum of 1, and two tests caught the election. A sole voter is now elected
  only by `RaftGroup`.

## Membership changes

Three defects lost writes or elected a second leader once an old disk met a membership change (`OldDiskRejoinTest`). The
gate had asked only the voters of the most up-to-date log.

| defect | options | chosen |
| --- | --- | --- |
| {A, B} promotes C, and commits on A and C. A restarts empty, and B knows C only as a learner. | Always wait for learners: a learner that never started then blocked a restart of four voters, which an existing test caught. Always withhold a promotion from its subject until a majority of the previous voters has it: two voters then cannot gain a third while one fails. | Wait for learners with two voters, and withhold otherwise, where the commit needs about that majority anyway. |
| An entry from before the promotion commits on A and C, while C does not know that it votes. C's log cannot be a floor, because C cannot be elected. | Let learners campaign: MicroRaft counts a candidate's own vote. Send learners only committed entries: that deadlocks 3 to 4 voters with one dead. | A third voter is promoted only while the log is fully committed. |
| An uncommitted entry removes a voter that holds the forgotten vote. | | Reports name the committed membership and its successor. Commitment is not stored, so the final membership is appended twice. Otherwise a removed, dead voter would block the next restart of all. |
| A founder restarts on its disk from before the group grew. | A listening period: unsafe in a partition. Detecting a copy by a file's creation time: misses block-level snapshots, and blocks a moved directory. | The configuration is not on that disk, and growth already requires other `seeds` in it. A sole voter asks them. |

Two more followed from writing the argument down. A shrink to one voter commits without the removed node, so that node
is now demoted first. And a replica that was deleted and opened again is an emptied disk without any failure, so its
view counts until it has caught up.

## Evidence

[The simulation](server-simulation.md) removes each rule in turn, and lists the further defects that it found.

With the wait for other voters removed, both of these tests in `RejoinTest` fail: the old disk with a lagging replica and
a lost leader, and the forgotten vote. `RandomFaultTest` passed 210 faults (seeds 11 to 13, on 2 cores): isolation, full
disk, power cut, and empty, old or corrupt disks. Its nodes share one process, and its power cut is a failed, torn write.

## Readiness with an old view

Cluster seed 26,043 (commit 6a31f72) lost acknowledged writes. A voter restarted on a disk from before it had joined the group. That disk's view did not assign the replica, so the node was ready without it. A second voter then lost its disk, and the third, which lagged, was elected. A node that may host replicas is now ready only after the control leader has confirmed its view. The cost: it does not become ready while control has no leader.
