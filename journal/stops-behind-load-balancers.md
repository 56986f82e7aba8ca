# Stops and starts behind load balancers

**Problem** (B16 to B18). After SIGTERM, `/readyz` was 503 for 0.1 s, and then the port and all connections closed at once. The two common proxies need opposite things by default.
HAProxy sends requests until three checks have failed, and does not try another server after a refused connection. nginx has no checks. It tries another server after a refused
connection, but passes a 503 on, and does not repeat a POST that it has sent.

**Design.** `PortDrain` reports 503 at once and keeps serving, then closes only the listener, and lets calls finish. Its wait runs beside the handover of zones and leaderships.
The limit of the zones' handover fell from 20 s to 13 s, so that the longest stop takes under 30 s. That limit was not measured at the full load.

| rejected, from reasoning only | why |
| --- | --- |
| Armeria's graceful shutdown | It accepts connections until the server is quiet, which it never is behind nginx. |
| Always wait 7 s | Every `cluster stop` and test would pay for a load balancer that it does not have. Two successful probes, 0.5 to 35 s apart, now show one. |
| Open `/healthz` at every start, with 503 for the API | A closed port makes nginx pass the node over, and an open one fails its requests. Only a node that waits for a cluster opens early, and the chart has a startup probe. A separate port for probes would serve both. |
| Accept a `Host` without a dot, such as nginx's default of the upstream's name | That weakens the guard against DNS rebinding on a local network. The refusal names the remedy instead. |

**Result.** `bin/test-deploy` restarts three nodes in turn under eight loops of updates, reads and one-shot queries that never retry. Behind HAProxy 2.6 none of 7,087 requests failed,
and behind nginx 1.22 none of 5,969. The fleet was tiny, and the steps were not measured one by one. A connection that is in the kernel's accept queue when the listener closes can
still be reset.

**Compression.** At gzip's fastest level, on the workers, an answer with 3,000 detailed trucks shrinks from 1,094 KB to 204 KB. Its median latency on loopback was 96 to 99 ms,
against 46 to 100 ms without. Those figures are paced by the ticks, so they do not show the CPU cost. Exports are not compressed, since a page-wise gzip stream needs state per
export. Armeria has no `permessage-deflate`.
