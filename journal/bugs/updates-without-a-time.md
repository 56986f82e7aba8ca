# N4: the clients dropped updates without a time

**Found by.** An independent tester, a model.

**How it showed.** A removal or a booking got `applied: false` if the truck's tracker was a minute ahead, or after another client's burst. `import` counted a row as applied although one of its fields had lost.

**Cause.** The clients stamped such an update with their own clock, to make its retry idempotent.

**Fix.** The partition assigns the time, as it does for plain HTTP. The clients send a random `writer_id` and an `update_number` instead, and `Writers` keeps each writer's highest number per truck. That state is in snapshots and handoffs. `first_pending_number` lets a partition replace finished numbers with one floor. JavaScript and Python now keep a truck in one request at a time, since times no longer order its updates. Results have `partly_superseded`, which `import` counts separately.

| considered, not built | why not |
| --- | --- |
| Ask for a time, then send the update with it | Two round trips, and a concurrent update still wins in between. |
| Stamp locally, and stamp again after a refusal | After a lost response the client cannot tell a refusal from its own first attempt. |
| The last few numbers in each row | A row has room for about 16 writers, and every update would copy them. |

**Cost.** About 25 bytes of log per numbered update, and 32 bytes of heap while it is pending, by the layout; throughput was not measured. New clients need new gateways.

**A delayed attempt applied again.** A stamp had protected forever, but a writer was remembered for an hour, among the 20,000 most recent. An attempt now carries `first_sent_at_ms`. Evicting a writer raises the partition's watermark to its newest one, handoffs carry the watermark, and an attempt up to it gets `UNKNOWN`. Safety needs no clock: the watermark is made of the values that the attempts repeat. The refusal returns a time that is accepted, so a watermark from a wrong clock blocks nobody. A client changes the time only while no earlier attempt can apply.

The clients first took that time from their wall clock. A client whose clock is ahead and whose first gateway is down would then end with `UNKNOWN`. They now send 0, which every partition refuses with the cluster's time, and continue on their monotonic clock. That costs each client one more round trip, and each numbered update 7 bytes of log. For a sender without the field no fix is possible: its delayed first attempt equals a new writer's.

**Tests.** `NumberedUpdateTest`, `WritersTest`, `UpdateWriterTest`, `CommandsIT`, `updates.test.js`, `test_updates.py`.
