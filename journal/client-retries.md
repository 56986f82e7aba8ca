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
