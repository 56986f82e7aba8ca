# The order of the sink's records

**Problem.** The sink encoded a record's offset in its time, and needed earlier records again to do so. [Three versions of that](kafka-connectors.md) had lost records, and independent testers of 0.7.0 found six more bugs with that cause.
A record must supersede its truck's earlier ones at any timestamp, keep its timestamp against other writers, and change nothing when it is delivered again.

**Decision.** A truck stores the last position of each source, and which of its times that source wrote. [The format](../docs/dev/partition-format.md#positions-of-sources) has the rules. Only the chosen options were built.

| question | option | verdict |
| --- | --- | --- |
| Which time does a later record get? | One time per truck and source, which always rises | A late price would gain the time of the truck's last position, and supersede another writer's newer price. |
| | The record's own, written over the source's value | The result would depend on when another writer's update arrives. |
| | **Per field, just above the source's own value** | Costs a mask, which other writers' updates must clear. |
| What does a lower position mean? | A repeat, which is dropped | Drops a recreated topic silently, because Connect does not show a topic's id. It also drops a record that a retry has let another overtake. |
| | **An update with its plain timestamp** | A repeat still changes nothing. A change shows that the log has started again. |
| What keeps a truck's order in an outage? | Resubmitting after the writer's timeout, as before | The record goes behind later ones. |
| | **A writer without a timeout** | It had to learn to stop when its client is closed. |
| What does a new sink do before `finalize`? | Send timestamps alone | Loses ties. |
| | **Wait** | Kafka keeps the records, and the old sink works meanwhile. |

An added Kafka partition is another source, so timestamps order a truck's records across the two.

**A wrong guess.** I assumed that a gateway of 0.7.0 ignores an unknown field. It refuses the update as invalid, so a new sink would have emptied its topic into the dead-letter topic. The sink therefore sends nothing until a probe has shown version 8.

**The change of the plugin.** The old sink stored records up to some milliseconds after their timestamps, so the new one's next record could lose to them. The old sink committed only at the start of such a run.
The row therefore repeats its arithmetic in `rising_time_ms`, and counts a value with exactly that time as the source's. This costs 7 bytes, and can go with version 7.
It does not cover the old sink's 1% for records over 2 s late: if the plugin changes between two such records of a truck that are closer than that gain, the second can lose. A tester [has shown that](bugs/plugin-change-drops-late-record.md).

**Cost.** A truck that the sink writes takes 23 more bytes, at an offset of 10^9: 135 instead of 112 with one fix. Other trucks take none.

`bin/test-connectors measure` ran once per build, with the broker, the worker and three nodes on 4 vCPUs of a busy machine. A compiler shared them during the first run, so the two figures show no gain.

| build | result |
| --- | --- |
| 49ccd0d3 | sink: 25,954 records/s for 92.2 s, on 0.6 cores of the worker |
| with positions | not finished |
| with positions, beside a full test run | sink: 15,651 records/s for 153.8 s, on 0.3 cores of the worker. The benchmark's timeout is 180 s. |

A tester then ran both releases alternately, with one cold node and worker and 200,000 records for 50,000 trucks, on 4 vCPUs that other tests shared. The difference is within the noise.

| build | records/s | worker's CPU s | node's CPU s |
| --- | --- | --- | --- |
| 49ccd0d3 | 16,706, 10,265, 17,583 | 14.3, 14.6, 13.8 | 24.5, 27.4, 20.7 |
| with [a position per time](bugs/sink-rewind-skips-lost-records.md) | 14,217, 14,840, 13,610 | 13.1, 11.9, 13.3 | 23.6, 24.6, 26.8 |

**The upgrade.** `bench/upgrade/run` moves 49ccd0d3 to this build, back and forward under the benchmark's load, with holds, tags and both sinks.

It ran twice on 4 vCPUs that other tests shared, with 4,000 trucks and 120 updates/s. **Neither run ended with success,** because the benchmark's 480 and 390 s ended before the last restarts.
The first had 0 wrong of 1,799 verified answers, and a longest delay of 15 s. The second had 0 of 2,400 and 4.7 s, and the fleet equalled the sink's 245,000 records. Holds and tags survived all twelve restarts of both.
Neither reached the last check, that 0.7.0 refuses finalized data.

A tester stopped a third run, because restarts took up to a minute and its 600 s could not suffice. The default is now 960 s.
**The fourth run passed to its end,** on 4 vCPUs beside a full test run: 0 wrong of 8,470 verified answers, no failed update, a longest delay of 9.9 s, and a fleet equal to the sink's 316,000 records.
