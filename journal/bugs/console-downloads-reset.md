# Slow console downloads were reset

**Found by** a tester, a model, through a proxy with 16 KB/s per connection.

**Cause.** The console's files need no token, so their requests count against the memory of anonymous connections. The content was already shared.
The memory is that of 34 requests in Armeria, and of the encrypted responses. The estimate also charged 128 times the input, which a request without a body does not retain.

**Fix.** `DownloadQueue` passes two such requests of an anonymous HTTP/2 connection to Armeria at a time. The others wait as headers, and are charged as such. The files are also stored compressed, which takes 63 KB instead of 166 KB.
The limit on the sum is unchanged, so some number of downloads still reaches it.

Resets on a real node with TLS and a heap of 512 MB, in one run each. Each client requested all files at once, and read 16 KB/s:

| downloads | before | compression alone | queue alone | both |
| --- | --- | --- | --- | --- |
| 100 | 33 | 0 | 0 | 0 |
| 200 | 141 | 4 | 0 | 0 |
| 400 | 344 | 192 | 0 | 0 |
| 800 | 576 | 0 | 71 | 0 |

The 800 clients shared four vCPUs with the node, and took longer to send their requests, so fewer overlapped.

**Rejected.** A low `SETTINGS_MAX_CONCURRENT_STREAMS` would also limit clients with a token until their first request. Pausing new connections would lock those out.

**Cost.** 60 KB of heap. A GET without a token, such as a probe, waits for the earlier ones on its connection.

**Test.** `ConsoleRouteTest`. Its 200 clients left their requests open, as for a body, which no browser does. They now end them, and fail in the same way without the fix. The 20 clients still leave them open.
