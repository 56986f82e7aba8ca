# Answers stayed fresh while a Java listener blocked

Found by an independent tester, a model. `getAnswer` said `stale: false` 20 s after the connection had failed.

**Cause.** Only an event set the flag, and events wait for the listener.

**Fix.** `getAnswer` computes the flag from the latest frame's stamp, as JavaScript and Python do. The limit is the 1 s between frames plus `maxFrameDelay`. An answer on a silent connection is therefore stale after 2 s, before the reconnect at 3 s or 12 s.

**Test.** `AnswerAgeTest`, on virtual clocks.
