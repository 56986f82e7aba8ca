# N45: one connection that stopped reading blocked all new queries

**Found by** an independent tester, a model, with 1,500 streams on a connection whose window was used up.

**Cause.** A stream counted as blocked only if it had unsent bytes. These were never written to, so they kept their pending changes above the
limit at which no new stream gets an answer.

**Fix.** A stream is blocked whenever it cannot take changes. Two other ways to the same state are closed too:

- Streams blocked on under 64 KiB each were never reset. They now are after 6 s, if the budget is still exceeded.
- A connection could keep opening streams. Past the limit, one that holds over an eighth of it gets no first answers on new streams.

**Cost.** A slow connection's new streams wait while the gateway is past its limit.

**Tests.** `BudgetReleaseTest.streamsThatWereNeverWrittenToDoNotBlockOtherClients`, and two cases in `StreamBudgetTest`.
