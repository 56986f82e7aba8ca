# K19: the source's topic can keep trucks that no longer exist (open)

**Admitted by** the manual. After a restore, a recovery or a stop longer than the tombstone retention, a new export has no tombstone for a truck that the cluster has forgotten.

**Cause.** The source does not know which keys its topic has.

**Done.** The task fails when its offset has left the feed, and its message now advises a new topic first. [That gets an export](kafka-source-new-topic-lacks-export.md) and has no old key. Only deleting the offsets leads to the bug.

| option, none built | obstacle |
| --- | --- |
| Read the topic's keys before an export | A connector gets no consumer from its worker, so it needs its own Kafka address and credentials. Transforms can also rename the topic and the keys. |
| Store the published ids as offsets | Deleting the offsets deletes them too, and a task cannot list them. |

Repeats with `skyline.allow.repeats` are what that setting accepts, and the default refuses it.

**Test.** `FleetReaderTest.newExportIntoTheSameTopicRemovesATruckThatTheClusterHasForgotten` is expected to fail.
