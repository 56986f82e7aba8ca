# Small unread responses made every large one fail

**Found by** a model, from the code, and confirmed on sockets.

**Cause.** Past its limit, `ResponseBudget` reset the connection that held the most. If many connections each left a small response unread, a new large response was always the largest, so it was reset at every retry, and the stalled ones stayed.

**Fix.** Stalled connections go first: those whose oldest response is over 1 s older than their responses need at 64 KiB/s. Readers are still reset if they alone exceed the limit.

**Cost.** Past the limit, a client that reads slower than 64 KiB/s counts as stalled, and is reset before a faster one that holds more. Below the limit nothing changes.

**Test.** `ResponseBudgetTest`.

## Two related leads

- **A half-closed HTTP/1.1 pipeline** got none of 60 responses, and all 60 updates were applied. The end of the input is the only sign that a client has left, and the gateway needs it to [drop abandoned requests](abandoned-requests.md).
  The client sees a broken connection, after which the outcome is documented as unknown. `docs/api.md` now names the case.
- **Console downloads** count against the memory of connections without a token. Through a proxy with 16 KB/s per connection, a node with a heap of 512 MB served 20 of 20 concurrent downloads of all 34 files, and 89 of 100.
  The other 11 were reset at the limit of 32 MiB. That limit was kept, and a download [now takes less of it](console-downloads-reset.md).
