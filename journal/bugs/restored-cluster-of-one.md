# K1: a restored cluster of one acknowledges updates alone

Admitted by the repository, in [the independent check](../independent-check.md#a-restored-configuration-makes-two-clusters).

**Symptom.** A directory and a configuration from before the cluster grew acknowledged 3,684 updates while the members were cut off.

**Cause.** Neither named another node.

**Fixed** if `node-ID.peers` survives the restore: a node whose view has one member waits for the members in that file, and exits when they tell it of the growth.

**Impossible** for an image of the whole machine. Take two runs. In one, a cluster of one is stopped, imaged and started again, and it must serve without help. In the other, it grows after the image was taken,
the image is restored, and the members are cut off. The node reads the same bytes and receives the same messages in both, and the pause can be equally long. So it serves in the second run as well.
Whatever the growth writes is not in the image. Only a witness outside the machine could tell, or an operator who confirms every restart of a cluster of one. The node still exits when a member reaches it, and its updates can be exported.

**Cost.** As for [N26](founders-create-second-cluster.md).

**Tests.** `FoundingTest.directoryOfAClusterOfOneWaitsForLaterMembers`. `machineImageOfAClusterOfOneWaitsForLaterMembers` is expected to fail.
