# Measuring a frame's delay end to end

## Problem

`stale: false` holds when a frame leaves the gateway. Behind a buffering proxy that forwarded 1 KB/s, frames kept arriving, each marked fresh, and the
console said Live on data 14 s old. The gateway's socket was never congested, and a silence timeout never fired.

## Options

| Option | Verdict |
| --- | --- |
| The gateway's wall clock in each frame | Wrong by the clocks' difference, which on a laptop can exceed the 2 s in question |
| Delay relative to the fastest frame so far | Needs no command, but is blind to a proxy that delays everything from the start |
| Ping and pong in the stream | Correct, but the bound is loose by the ping interval. Two a second on 6,000 connections are 24,000 more messages a second |
| **The client sends its clock once, and the gateway stamps frames in that clock** | Chosen: a few bytes per message, no reply, and programs that never send it see no change |

A sample is read before it arrives, so a stamp is never late and a delay is never understated. The gateway keeps the sample with the least delay, and advances it
200 ppm slowly to allow for drift. That makes stamps 0.7 s early per hour, so a client repeats the command when frames appear over 250 ms late. The same rule repairs a first sample
that was slow.

## What needed care

- A gRPC command that is sent before the connection exists waits for the handshake, so the first sample was as loose as a cold start. The Java client sends another when the call is ready.
- Monotonic clocks can stop while a machine is suspended, which would understate the age afterwards. The JavaScript and Python clients add forward jumps of the system clock. The Java client does not.
- The fault checker looks for fresh frames that waited inside the gateway. A client that marks them itself would hide those, so the checker's client turns the limit off.

## Result

With the proxy at 1 KB/s, sampled every 1.5 s, the console and `watch` were live at 1.5 s and stale from 3 s on, and the console showed the growing age. Both recovered when the limit was lifted.
