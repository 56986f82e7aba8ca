# Why updates queued in the clients

## Problem

[At the target load](where-the-time-goes-after-the-speed-work.md), four fifths of the pending updates were outside the gateways, a request took 438 ms, and 30 ms between the sites cost 290 ms.

## Method

[`write-latency/run`](write-latency/run) starts three partition nodes and three gateways with 18 partitions, the ticks of a large cluster, and no coordinator. One writer sends `realtime` at scale 0.02, open-loop.
All traffic passes through TCP proxies that add a round trip, because the kernel had no `netem`. One proxy can limit a gateway's uploads to 300 KB/s per connection, a seventh of its share.
Everything shared 4 vCPUs of an AMD EPYC VM. **Each version ran once,** and no answer was verified. A second run of the new version shared its CPUs with a build, and held no step.

## Result

Acknowledgements in ms, for each interval of 5 s.

| step | before: p50; p99 | after: p50; p99 |
| --- | --- | --- |
| 15,000/s, no delay | 135; 465 | 135; 297 |
| round trips of 30 ms | 278, 330; 788, 774 | 222, 267; 617, 656 |
| round trips of 100 ms | 672, 659; 1,686, 1,643 | 637, 640; 1,383, 1,604 |
| 40,000/s, 30 ms, one slow gateway | 265, 428; 1,677, 5,635 | 236, 237, 235; 2,973, 3,353, 3,817 |
| – updates in flight | 53,000 and 44,000 | 11,000 to 16,000 |
| – the writer's window | cut from 111,000 to 66,000 | never cut |

| cause | change | its own effect |
| --- | --- | --- |
| A slow gateway got its full share of the requests, until they filled the writer's 256 requests in flight. | The rotation skips a gateway that has more pending requests than the mean. | The fifth row. The p99 stays high, because one of three gateways still gets over 1% of the updates. |
| One gateway's refusal cut the writer's window for all gateways to the updates then in flight. A writer at its window sends few large requests, which gateways refuse sooner. | A refusal cuts the window only if no other gateway is left. | Not separated from the first. In the starved run, the window held 65,000 updates back while 7 requests were in flight. The cluster's run looks alike, but its windows were not recorded. |
| After a refusal the window grew by a sixteenth per round trip, for ever. [On the cluster](where-the-time-goes-after-the-write-path-work.md), two of 14 writers sent 25 to 65% of their rate for 10 to 15 s after each stall, with 80,000 updates queued and 15,000 in flight. | It doubles per round trip again from a second after the last refusal. | In the next run windows reopened within 4 s. Its machines were slower, so no gain in the delay is shown. |
| The router spaced a partition's batches by a third of its oldest one's age. From 150 ms on that skips ticks, and a request waits for all its partitions. | A sixteenth | The second row, about 60 ms. |
| The refusals for too many pending updates or uploads were in no metric, so the last report showed none. | They count in `skyline_gateway_refusals_total`. | |
| From 65 nodes of 8 cores, the ticks would have been those of one-core machines: 200 ms instead of 50. | The limit is 112 such nodes. It is unchanged for one and two cores. | Found by reading. |

**Wrong guess:** that the spacing multiplies the round trip. At 100 ms it explains almost nothing. An update without a time takes five round trips in series: the client's, the gateway's, one for the leader's
[clock sample](clocks-fail-closed.md#the-last-second-after-a-suspension), and up to two for the commit, because MicroRaft has one append in flight per follower. Those counts are from the code.

**Not built:** deleting the spacing, since redirects are sent every millisecond and would fill the window of 32 batches; and selecting the gateway with the fewest requests, since one that fails them at once would get all.
