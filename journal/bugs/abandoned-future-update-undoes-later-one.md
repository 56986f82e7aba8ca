# An abandoned update with a future time undid a later one without a time

**Found by** an independent reader of 0.7.0, a model, as a lead. I, a model, confirmed it on real nodes with JavaScript and Python, and Java had the same logic.

**How it showed.** A tracker's clock is 4 minutes ahead. Its update times out, and the same writer sets the field again without a time, which succeeds. When the first request arrives after all, its time is the higher one.

**Cause.** `abandoned-update-undoes-later-one.md` assumed that a time orders an abandoned update. That holds only if the time is behind the cluster's clock when the later update applies.

**Fix.** The writer keeps such updates for 5 minutes, which is the largest valid lead, and only the newest for each truck and set of fields. It repeats those whose time has not passed in front of the truck's next
update without a time. The cluster gives that one a higher time, so the delayed request changes nothing. The repetition is one more attempt of an update whose outcome was unknown.

| Rejected | Why |
| --- | --- |
| A number for every timed update | Partitions would track writers for all tracker traffic, and the format would change. |
| Holding the later update until the time has passed | It would fail at its timeout for up to 5 minutes. |
| A timed copy of the later update, as a fence | The update would appear twice in the feed, and could apply although its result says that it did not. |

**Cost.** During an outage and for 5 minutes after it, one update per failed truck and set of fields stays in the client.

**Limit.** An update that was more than 5 minutes ahead is invalid when it is repeated. A proxy would have to delay its first request until its time has become valid.

**Tests.** `UpdateWriterTest.abandonedUpdatesWithFutureTimesPrecedeTheNextUpdateWithoutATimeOnce`, and "an update with a future time that timed out undoes no later update without one" in JavaScript and Python.
