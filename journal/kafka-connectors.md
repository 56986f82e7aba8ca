# The Kafka connectors

**Problem.** A sink gets records again after every crash, and a source publishes them again. Neither may take a truck back, or lose its last value.
One sink task must sustain 60,000 updates/s, and the source must keep up with it.

## The time of a record without `observed_at_ms`

Release 0.8.0 has replaced this design by [positions that the trucks store](kafka-positions.md).

The cluster gives such an update the current time, so a second delivery undoes later ones. Each option below that has a result was run as a change of the final code.

| option | result |
| --- | --- |
| Send it without a time, as the client library does | `ConnectorsTest` fails: prices go back in the feed after the worker is killed. |
| The offset as `update_number`, and the topic partition as `writer_id` | Not built. Partitions forget a writer after an hour, and then refuse its old send times, so a sink that was down cannot tell a repeat from a new record. An old backlog would also count as current positions. |
| The record's timestamp | `ConnectorsTest` fails: a tie keeps the stored value, so the second record of a truck within a millisecond is lost. |
| That, plus 1 ms for each collision | 5 of the 11 cases of `PartitionProgressTest` fail: a commit between two colliding records makes the next task give the second the first one's time. |
| That, and no commit within such a run, unless it has been idle for 10 s | Chosen first, so that an idle topic shows no lag. It loses a record whose timestamp ties across 10 s of silence and a restart, as `restartAfterAnIdleTimeLosesNoRecordWithAnEqualTimestamp` showed. Documenting that was no fix. |
| **That, and no commit at all until a later timestamp arrives** | Passes, but see [ties with a closed run](#ties-with-a-closed-run). An idle topic shows its last 2 s of records without a time as consumer lag. |
| Commit when idle, and read the last records again at a start | Not built. A task can neither seek by time nor read a commit's metadata, so it cannot know how far to go back. |

The first version kept one run per truck, and let a record with a lower timestamp bypass it. The independent check found that two producers then lose a record:
1005, 1000, 1000 kept the first value at 1000. The model test had only rising timestamps. A record now joins the latest run within 2 s above it.

Once no idle time settled a run, only records without a time closed one. In a topic of timed updates, one null value then held the commit until the next one,
and 5,000,000 later records kept 200 MB of entries. Every record's timestamp now closes runs.

### Ties with a closed run

A run closed once another timestamp was 2 s away. The independent check then lost the third record of A at 10,000, B at 13,000 or 7,000, and A at 10,000.
The root is that a new task cannot tell a new tie from a repeated delivery: both get `applied: false`. Only the last option was built.

| option | verdict |
| --- | --- |
| Send a record that did not apply again, 1 ms later | Loses a third equal timestamp. |
| Send a late record that did not apply to the dead-letter topic | With one lagging producer, each restart reports every record that is delivered again, or fails the task. |
| Require `observed_at_ms` or `LogAppendTime` | Refuses a plain record in a default topic. |
| The cluster lets the later update win a tie | A repeated delivery, or a dead task's last request, takes the truck back. |
| Store each truck's last offset in the cluster | Complete, but 12 bytes and a format change for every truck of every user. |
| Raise each time to the partition's highest timestamp | An old backlog counts as current, and one fast clock makes a removal outlast the truck's return. |
| **Add 1% of a record's lateness beyond 2 s** | A later tie is later still, so it wins without any memory of the first. |

A run now closes by timestamps alone, once that gain exceeds its own, and the two rules about arrival times are gone. The lateness is counted from the highest timestamp,
which a new task must know, so the sink commits only offsets of records that raised it. **That costs every topic a consumer lag of at least one record per partition,** also if all its records have times.
Keeping it only where a task had seen a record without a time would lose a tie after two restarts. A truck's 250 records in one millisecond delay the commit by 27 s,
so the kill test's closing records are now 240 s ahead instead of 30. The test of a timed record expects one committed record instead of two.

The two sequences above failed before the change. Without the gain, 12 of the 27 cases fail; with commits at any offset, 2 do. The two model tests also kept their promises on 60 seeds each.

**That first fix still lost records.** The independent check's fuzzer of short topics found 615 of 5,000,000: a record passed from one run into the adjacent one, and the first was committed alone.
Linking the two left 1 of 20,000,000: half of a settled run, read again, reached records that the whole run had not. The cause of both is that joining depended on a run's first time, which a restart changes.
Runs are now gone. Each record exceeds its truck's open records directly, and keeps the offset of the first record of its chain uncommitted. A new task can then only assign lower times to settled records,
and the same ones to all others. The fuzzer found nothing in 20,000,000 topics of up to 19 records. The report was overlooked for 38 minutes, in which speed changes landed.

Three costs remain, and the manual states them.

- The gain also counts against updates with their own times. A null value that is an hour late supersedes a return with an `observed_at_ms` of up to 36 s later. An update without a time through the API would get the time of its arrival, which is later still.
- A record that was refused as over 5 minutes ahead can be accepted when it is delivered again. It then raises the watermark, and the uncommitted records after it apply a second time, in order.
- A record that is 1.5 s out of order within its truck delays the commit by 150 s.

The sink never waits for a result in `put`. Every update has a time, so retries need no order. Committing the consumed offsets, which is the default of `preCommit`, fails `ConnectorsTest` too.

`PERMISSION_DENIED` is the code both for another carrier's truck and for a token without the scope. The second must not empty a topic into the dead-letter topic.
The task tells them apart by sending an empty update, which only the second refuses with that code.

## Repeats of the source

| option | verdict |
| --- | --- |
| At least once | Old versions follow new ones in the topic after a crash. Available with `skyline.allow.repeats`. |
| After a restart, publish only each truck's newest change | No truck goes back, but a warehouse loses the changes in between. Not built. |
| Read the topic's end at the start | Needs the connector's own Kafka credentials. Not built. |
| **Kafka's transactions, one per page** | A connector cannot see whether its worker has them, so it requires `exactly.once.support=required`. |

The worker stores an offset only with a record, so the independent check found that a source failed when it restarted after an idle time above the feed's retention.
Keeping the feed's files until a later change would have kept those of an empty partition for good. The source now writes a heartbeat to a second topic.

A lost offset fails the task. A silent new export would hide a gap in a warehouse's history.

## Rates

`bin/test-connectors measure`: one task works off 3,000,000 full updates with four fixes for 500,000 trucks, on three nodes with TLS, 40 partitions and no queries.
The broker and the worker ran on Java 17. These are single runs on 32 Xeon vCPUs, at a load average of about 40 from other work.

| | sink | source, export | source, feed | worker's cores |
| --- | --- | --- | --- | --- |
| The source reads, converts and commits in turn | 106,000/s | 43,000/s | **54,000/s** | 1.6, 1.5, 1.3 |
| It reads the next page meanwhile | 116,000/s | 64,000/s | 81,000/s | 1.8, 2.4, 2.0 |

The sink's code is the same in both rows. The source is one task, because a truck's changes cross partitions, so it does not reach 1,000,000 changes/s.
