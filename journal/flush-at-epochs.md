# Flushing at epochs

## Problem

A stream flushed on a free-running timer of 110 ms. With a cut every T ms, an update could wait T for its cut and 110 ms more for the write. The queries of one stream were
at different cuts, so each got a frame with its own, and a JSON frame's cut takes 700 bytes at 40 partitions.

## Options

| option | worst wait for the cut and the write | writes per connection and second | verdict |
| --- | --- | --- | --- |
| The timer | 160 ms, or 210 ms where zones skip odd epochs | 9 | replaced |
| At every epoch | 50 ms | 20 | Not built. At 22 µs per write, it adds 1.3 cores in the gateways at the full load, and more in the clients. |
| At even epochs, once the stream's own zones have arrived | 100 ms | 10 | **chosen** |
| The same, once all zones of the event loop have arrived | 100 ms, plus the slowest zone of all | 10 | Not built. |
| Half of the streams at odd epochs | 100 ms | 10 | Not built. It halves the burst, but busy zones publish no odd epochs, and the other evaluator may lack them. |

A stream that has not flushed for 140 ms does so anyway, for an idle fleet or a late zone. An event loop keeps one instance of each recent cut, so a stream's queries share one frame.
On a WebSocket, `?cut=delta` sends that cut as a difference. The JavaScript and Python clients and the console use it.

## Measurements

`anticorrelated` at scale 1.0 on 32 vCPUs, with other programs running at a lower priority. These are single runs of different commits, so they do not isolate the change.

| | 85c7dc05, the timer, 15 partitions | a678b257, even epochs, 40 partitions |
| --- | --- | --- |
| freshness p50 in the quietest 5 s | 166 ms | 123 ms |
| end-to-end p50 there | 231 ms | 182 ms |

In a profile of the second run, of 11.3 sampled cores, the gateways' event loops took 1.98, and the encoding of deltas in the zones about 0.3. The loops had taken 2.7 in [an earlier version](tick-lengths.md).

| work in the event loops | cores |
| --- | --- |
| `writev`, 62,000 times a second | 0.59 |
| Armeria's and Netty's write path | 0.23 |
| Applying the zones' frames, and selecting the streams to flush | 0.28 |
| `TCP_INFO` before each write, for `stale` | 0.10 |
| Visiting the queries, and encoding frames | 0.25 |
| Update requests and moves | 0.16 |
| The rest | 0.37 |

No method but `writev` has more than 0.14 cores, and those with most are the first touch of an object that has left the cache. The floor of 0.8 cores is not reached.

## Not done

- A cut still crosses each coordinator's stream whole, once per zone. At the full load that is about 400 bytes beside a frame of tens of kilobytes.
- Where zones publish odd epochs, their frames could be merged into the next, which would halve the deltas that a gateway handles.
- The bytes to clients are the changes themselves: 130 MB/s at the full load. Only windows remove them.
- JSON is still written from message objects, by reflection for details.
