# K13: frames with `stale: false` arrive late

**Admitted by** the repository: [up to 4.6 s after an update that they lack](../independent-check.md#on-separate-machines), while 30,000 queries subscribe.

## Where they wait

A patched build wrote the time of the flag's decision into each packed message, and the client compared it with its own clock on the same machine. One node had 3 vCPUs.
The driver of `bench --workload anticorrelated --scale 0.1 --fault external --seed 77` had a fourth, and 600 streams. One run each:

| driver | fresh messages over 650 ms after their flag | longest |
| --- | --- | --- |
| Alone on its vCPU | 0 | |
| Beside 12 busy loops for 45 s, from its first subscriptions on | 53,739 | 18.7 s |

In the second run, 287,998 of 288,001 fresh flags left the gateway's machine in the call that wrote them. None waited in Armeria, and 3 in the gateway's socket.
The driver's sockets held up to 22 MB unread, and its library delivered all 53,739 messages as stale. That is what `late_server_flag` describes: a receiver that does not read in time.
The verdict itself did not fail in this run, in which the checker subtracted 26 s of the driver's stalls. The runs on six machines were not repeated.

## Two wrong flags

| where | cause | fix | test |
| --- | --- | --- | --- |
| The gateway's socket | An empty send queue counted as room for 14 KB. If the client's TCP window had less, the flag waited on the gateway's machine until the client read, without a bound. | The capacity is at most `tcpi_snd_wnd` less the bytes in flight. | `ClosedReceiveWindowTest`, on a real socket |
| The Java client's `Watcher` | After a slow listener, the backlog inside gRPC counted as ended once the listener was idle. A listener that emptied its 16 prefetched messages before the event loop ran got the 17th as fresh. `maxFrameDelay` still limited that to 1 s. | Requests run on the event loop, and the backlog ends when one finds no message. | `WatcherTest.deliversFramesAsStaleThatWaitedForASlowListener`, which had checked only the first of its 40 flags |

**Cost.** None: the same system call returns the window. Linux before 5.4 does not report it.

## What no sender can bound

The time in the network and in the receiver's socket. `ClosedReceiveWindowTest` shows that fresh flags wait only there. `sent_at_ms` bounds that time, and the client libraries
use it (`AnswerAgeTest`). The fault checker [turns that limit off](../end-to-end-delay.md).

`frameWaitTimeout` alone assumes that one pass of the event loop empties a socket, which holds up to 1 MB. It understated 5 of the 53,739 waits, by at most 42 ms.
