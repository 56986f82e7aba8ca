# A relocation that took over 200 ms repeated without end

Found by an independent tester, a model. With a round trip of 350 ms, no query had left a drained coordinator after 60 s, and `drain` still waited.

## Cause

The gateway held the client at one answer for 200 ms. After that the old zone advanced it, the new zone's resume was outdated, and the gateway tried again without a limit.

## Fix

The hold doubles after each such attempt, up to 800 ms. The sixth attempt asks for a reset, which needs no hold.

## Cost

A slow relocation delays its answer by up to 800 ms at a time.

## Tests

`SlowRelocationTest`, on virtual time.
