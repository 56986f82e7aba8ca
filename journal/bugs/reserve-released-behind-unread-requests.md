# Queries were unlisted for up to 40 s behind unread requests

**Found by** models: the `listing` verdict failed in fault runs on few vCPUs, also in 0.3.0. The report shows only its first ten violations, which were the short gaps.

**Cause.** A list of all gaps, with the kernel's scheduler statistics and the sockets' queues, showed three kinds. The gateways' event loops were runnable almost all the time, and got 7 to 15% of a core.

| gap | cause |
| --- | --- |
| 7 to 40 s, on streams that share their HTTP/2 connection | Up to 500 KB of requests waited in the gateway's socket, with the client's window update presumably behind them. After 10 s without a grant, the stream released its reserve for listings, and other responses used it. |
| 2 to 5 s, on the same streams | [An answer exceeds the window](listing-gaps.md). Still open. |
| Mostly 1.5 to 3 s, on all streams | The event loops wait for a core, or the JVM pauses. The verdict subtracts only the stalls of the driver and injected pauses. [Still open](listing-gaps-on-saturated-cpus.md). |

**Fix.** The timeout exists for clients that grant only when the whole window is used. It now restarts whenever the gateway stops reading the connection for lack of time, since the grant may then be in the socket.

`bench --workload anticorrelated --scale 0.005 --partitions 8 --seed 91 --fault kill,partition`, with three nodes and the driver on a shared machine. Violations of `listing` and the longest gap, one entry per run:

| version | 5 vCPUs | 3 vCPUs |
| --- | --- | --- |
| 0.4.0 | 44, 14 s | 183, 40 s; 252, 37 s |
| Several small messages per write (failed) | | 944, 28 s |
| Read slices of up to 150 ms for connections with a backlog (failed) | 93, 21 s | |
| The fix | 0; with seed 92: 25, 2.7 s | 554, 5.2 s |

The last run on 3 vCPUs needed 99 s instead of 41 s to its first fault, presumably beside other jobs, and also failed `availability` and `recovery`. It was not repeated.

**Cost.** A client that grants only at the end of its window, and also keeps the gateway behind with its reads, waits longer for its other responses: until 10 s after that backlog, or until listings have used the reserve.

**Test.** `InputBacklogTest`, on a clock that advances only in reads.
