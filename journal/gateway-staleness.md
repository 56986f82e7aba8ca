# Deciding `stale`

## Problem

`stale: false` promises every update acknowledged more than 2 s before the frame was sent. A deposed leader, a cut-off coordinator or
a message that waited in a buffer all look alive, and the gateway itself may have been paused.

## Options

| Option | Verdict |
| --- | --- |
| Time since the coordinator's last frame | Wrong: heartbeats say nothing about the partitions |
| Chained probes from gateway to coordinator to partition, as in the design study | Correct, but each hop needs its own timing logic and spends part of the 2 s |
| The gateway probes the partitions itself, and compares sequences | Chosen: it trusts nothing in between, and costs 4 read indexes per partition, gateway and second |

A probe counts from when it was sent, for 1.85 s; the other 150 ms are the margin for the write. Each partition is compared with
its *oldest* valid probe. The newest would call a cut stale that is 50 ms old, and would make a 1 s leader election visible. A randomized
test with delays, losses and pauses compares the cached decision with the definition.

## Consequences

- Just after start-up all probes are recent, so a current cut can lag behind all of them. A query's first answer therefore waits up to
  1.5 s for a fresh cut. It does not wait while a partition is known to be unreachable.
- The same probes verify `min_cut`, so 10,000 reconnecting queries send no extra message. `OUT_OF_RANGE` takes up to about 400 ms.
- The clock is read after a frame's answers are collected, and again after JSON encoding. A pause that begins between that read and the
  system call, or a full socket buffer, still delays a frame that was true when it was written. No sender can close this gap: the
  client cannot tell it from network delay.
