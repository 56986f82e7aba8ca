# Streams were reset although their client read continuously

K38. An independent tester of 0.6.0, a model, found it. It reproduces on 0.7.0 if the answers are large: one Python process read 100 WebSockets with five detailed queries each, on 200,000 trucks whose prices follow their other criteria.

| build, on one node of 1.5 GB and 4 shared cores | streams closed with 1006 in about a minute |
| --- | --- |
| 0.7.0 | 91 of 100 |
| With the ledger's changes, beside another load | 91 |
| With this fix | 0 |

Each is one run. With independent criteria, whose answers are small, none was closed before the fix either.

**Cause.** Once the other streams held twice the limit, a stream's progress no longer counted, and 3 s without an empty queue reset it. Such a client needs longer for one answer.

**Fix.** A stream that has read 64 KiB/s on average since its queue was last empty is not reset, for up to 60 s, unless the ledger has no free memory. It still loses its pending changes.

**Cost.** Such readers can keep new streams from their first answers for longer. A client that does not read gains the time that its kernel's buffer is worth, about 2 s.

**Test.** `StreamBudgetTest.streamThatReadsInBurstsIsNotResetHoweverMuchTheOthersHold`.
