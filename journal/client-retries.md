# Client: order per truck through retries

## Problem

A retry must not reorder one truck's updates. Times make most updates commute, but not all: a partial update that
overtakes the truck's creation fails with `NOT_FOUND` and is lost. An unreachable partition must also not stop a
client's updates for the other regions.

## Options

Only the last was built. The figures for the others are estimates.

| option | cost |
| --- | --- |
| One batch in flight | One unreachable partition stops every update of the client. |
| Lanes by hash of the id, one batch in flight each | Lanes do not follow regions, so with 1 of 40 partitions down every lane soon holds a blocked truck. |
| One update per truck in flight | A truck gets at most one update per round trip, about 50 a second, and update rates are skewed. |
| A queue per truck, which is ready, in one batch, or in backoff | One map entry per truck with pending updates. |

A batch takes all of a truck's queued updates. When one must be retried, the later ones are retried with it whatever
their results were, because their `NOT_FOUND` may be its consequence. The importer sent 2,000,000 trucks through this
writer in 23 s, on a 32-core machine with a load average of about 60.

## Times

A map from truck to last time grows without bound. One counter for all trucks gains a millisecond per update, so at
60,000 updates/s it would pass the 5-minute limit after about 5 s. The client keeps 2^18 counters (2 MiB), selected by a
hash of the id. Each sees 0.23 updates/s at that rate, and trucks that share one still get rising times.

## Query ids

The client makes up a new id for every subscription and resubscription. With the caller's ids, a frame in flight for an
unsubscribed query would be applied to a new query of the same name.

## Silent gateways

After a machine went silent, a third of the batches waited for the 5 s attempt timeout, and streams for the 3 s silence timeout. The
target is 2 s for everything.

| option | verdict |
| --- | --- |
| Shorter timeouts per call and stream | An update may rightly wait for an election, and one stream's gap says little. Each false switch costs whole answers. |
| gRPC keep-alive pings | At least 10 s apart in grpc-java |
| Hedged batches | Twice the load exactly when the cluster is slow, and no help for streams |
| One verdict per gateway, from all responses, with a probe and a second gateway as witness | Chosen. It sends nothing while frames arrive. |

The witness separates a silent gateway from a client without a network, and must lead by 300 ms, so that a client stays when all return
together. The gateway's keepalive went from 850 to 200 ms, so that an idle stream causes no probes. The constants are reasoned, not tuned.

`--fault pause` at scale 0.02 on 6 vCPUs (seed 5501, 4 pauses): every query was fresh after 1.2, 1.8, 1.9 and 2.1 s. The earlier runs in
fault-tests.md had 3.4 to 3.8 s, on 8 vCPUs.

False verdicts remain possible. In one run that saturated 6 vCPUs with a sudden load (gateway-fan-out.md), there were two, which explain
about all of its 1,989 disconnected queries. The old per-stream timeout disconnected 1,897 and 3,840 in such runs.

A stream without a first frame now waits four times as long if its gateway answers others. In cold starts of `FanOutBenchmark`, up to
half of the queries had reconnected to the same busy gateway.

## Resets

A reconnect sends every answer whole. For a `Watcher`, applying it cost far more than receiving it (0.2 ms), because each member was
allocated and put in two maps. A reset now marks the entries that it repeats, and allocates only for the others. With 200 answers of 7,000
unchanged members, in three alternating runs, the mean per reset went from 3.2, 3.3 and 3.6 ms to 1.8, 1.4 and 1.7 ms, collections included.

## Slow gateways

A gateway that is stopped for 450 of every 500 ms was never silent for 800 ms, so no client left it. The JavaScript and Python clients had only the attempt timeout of 5 s, and the console 15 s.

| option | verdict |
| --- | --- |
| A second gateway with a standing connection, whose epochs are compared | Doubles the connections, and a writer has no epochs. |
| Probing two gateways all the time | 30,000 clients would send 600,000 probes a second. |
| After 300 ms of waiting, probe the gateway and a witness, and add up the excess | Chosen. A healthy gateway gets one probe, and the witness none. |

- In JavaScript and Python, the excess is a probe's time beyond twice the witness's and 50 ms. At 300 ms a second witness must respond, which excludes a pause of the client.
  The first version discarded the excess when the slow probe ended during that confirmation, and never left a gateway whose probes took exactly 400 ms.
- The Java client counts ticks of 100 ms that the gateway misses and one witness does not. It keeps `SilenceDetector`, whose timeout also scales this limit.
- The console knows one address. It reconnects when its stream has been silent for 1.2 s while that address answers a probe. A WebSocket has no keepalive, and an idle query is listed every 0.9 s, so a shorter time needs a change of the gateway.
- Not covered: a gateway whose event loops answer probes promptly while its router or its peer links are slow.
