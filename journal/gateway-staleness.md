# Deciding `stale`

## Problem

`stale: false` promises every update acknowledged more than 2 s before the frame was sent. A deposed leader, a cut-off coordinator or
a message that waited in a buffer all look alive, and the gateway itself may have been paused.

## Options

| Option | Verdict |
| --- | --- |
| Time since the coordinator's last frame | Wrong: heartbeats say nothing about the partitions |
| Chained probes from gateway to coordinator to partition, as in the [design study](design-study.md) | Correct, but each hop needs its own timing logic and spends part of the 2 s |
| The gateway probes the partitions itself, and compares sequences | Chosen: it trusts nothing in between, and costs 4 read indexes per partition, gateway and second |

A probe counts from when it was sent, for 1.85 s; the other 150 ms are the margin for the write. Each partition is compared with
its *oldest* valid probe. The newest would call a cut stale that is 50 ms old, and would make a 1 s leader election visible. A randomized
test with delays, losses and pauses compares the cached decision with the definition.

## Consequences

- Just after start-up all probes are recent, so a current cut can lag behind all of them. A query's first answer therefore waits up to
  1.5 s for a fresh cut. It does not wait while a partition is known to be unreachable.
- The same probes verify `min_cut`, so 10,000 reconnecting queries send no extra message. `OUT_OF_RANGE` takes up to about 400 ms.
- A pause that begins between the decision and the system call still delays a frame that was true when it was written. No sender can
  close this gap: the client cannot tell it from network delay.

## Frames that waited after the decision

Fault runs had `late_frame` hits during bursts of whole answers (fault-tests.md). The flag was set when a batch was encoded. The sources of
Armeria 1.35 and a test showed where it waited afterwards.

| queue | what it held | now |
| --- | --- | --- |
| Armeria's response stream | A whole batch. gRPC's `isReady` and `whenConsumed` turn true when Netty has *taken* a message, so the next one was decided while the first was blocked. | Empty: a write needs Armeria's demand, which follows the completed socket write |
| Netty's HTTP/2 flow controller | The rest of a message of up to 2 MiB | Only bytes before a flag: the window is read first |
| The socket's send queue | Up to 4 MiB, and every later frame behind it | Only bytes before a flag: `TCP_INFO` must show nothing unsent or lost |
| Netty's task queue | No frames, but tasks ran for up to 1 s without a read, so window updates waited | Slices of 1 ms (gateway-fan-out.md) |
| The client's socket, gRPC's window and 16 prefetched messages | Bounded in bytes, but 1 MiB is minutes of small frames | The client delivers a frame as stale after a wait of 500 ms |

`WatchFaultTest` reproduces it: a client stops reading, a 1.3 MB frame is written, and its cut expires. Before the change it arrived with
`stale: false` on all three transports. Which queue caused the hits on separate machines is still not known, and those runs were not repeated.

| option | verdict |
| --- | --- |
| Wait for the previous write, then encode | Not enough: the message itself can take seconds |
| Send a large frame as stale, then list its queries again | Correct, but every first answer would be stale for a moment |
| `TCP_NOTSENT_LOWAT` | Not tried: Linux appends a small write to the last unsent segment without checking it, and Netty writes without polling first |
| Patch the flag in Netty's buffer | Not tried: TLS has already encrypted it |
| The flag is the last byte of its message, and is written separately unless the whole message can leave at once | Chosen. It takes a hand-written encoder, and a second write per frame over 14 KB. `TCP_INFO` takes 4% of the loops' time. |
| Each frame carries its expiry on the client's clock, which the client sends now and then | Not built, because it changes the schema. Only this would also cover the network, such as retransmissions. |

The client has no send times, so it bounds its own share. A timer on each event loop gives a time before which all input was read. For a
listener on another thread, messages that follow an exhausted prefetch count from that moment until the listener is idle again.
