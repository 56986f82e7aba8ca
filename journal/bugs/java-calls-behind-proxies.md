# Java calls hung behind a proxy

**Found by** independent testers of 0.7.0, models.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Behind nginx, a third of the reads failed while one of three nodes was silent. | With one URL, an attempt got the whole timeout. | It gets the attempt timeout, as in JavaScript and Python. | `SkylineClientTest.repeatsAnUnansweredCallToTheOnlyUrl` |
| An export or backup blocked without end at a paused gateway. | The call had no deadline, also before its first page. | The first page has the attempt timeout. | The same |
| Behind HAProxy, a read inside an export's consumer failed after 30 s. | HAProxy stops reading the whole HTTP/2 connection while one stream's buffer is full. | Each export and backup has its own connection. | `DeadConnectionTest.callDoesNotShareTheConnectionOfAnExport` |

**Cost.** An export opens one connection. With one URL and the default timeouts, the attempts last 5, 10 and 15 s. A call that needs over 15 s of a gateway's work therefore needs a higher timeout or attempt timeout,
as it always did with several URLs.

**Limit.** The client cannot choose the node behind a proxy. While the proxy keeps a silent node in rotation, all three attempts of a call can reach it.
