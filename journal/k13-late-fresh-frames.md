# K13: frames with `stale: false` arrive late

**Admitted by** the repository: [up to 4.6 s after an update that they lack](independent-check.md#on-separate-machines), while 30,000 queries subscribe.

**Open.** No fix has been tried since 0.2.0.

**Cause.** Unknown. A review of the gateway found no queue after the flag: `MessageWriter` sets it when the socket takes the bytes. The drivers of those runs stalled for 23 and 33 s in all, and the checker [turns off the client's limit on a frame's delay](end-to-end-delay.md). So the frames may have waited in the driver's sockets, but that is not shown.

The Java client checks a frame's stamp before each answer's delivery, after all of its own queues. With the default `maxFrameDelay`, it delivers a frame that took over 1 s as stale (`AnswerAgeTest`).

**Test.** None, because no defect is known. A test that delayed a frame in transit with that limit off would fail for any gateway.
