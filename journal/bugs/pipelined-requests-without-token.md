# N34: pipelined requests without a token ended a node

**Found by** an independent tester, a model. One HTTP/1 connection sent `GET /healthz` without reading, and a node with TLS and
tokens ran out of heap.

**Cause.** Armeria reads pipelined requests without limit, and turns Netty's write watermarks off. The gateway's budgets covered only
the API's routes. `ProbeServer` had no limit, not even on connections. Idle connections could also take all of a gateway's.

**Fix.** `PublicPortGuard` puts a `ConnectionGuard` first in each pipeline, on both kinds of public port.

- Any connection stops being read at 64 unfinished HTTP/1 requests or 16 MiB of unsent bytes.
- Until its first valid token, a connection is charged to the `AnonymousBudget`, which bounds count, memory and CPU time in sum.

Load on a real node then showed two more costs of the same kind. Armeria's `FileService` opened the jar for each request of a console file, and the node reached
4,559 descriptors; the console is now served from memory. Plain text sent to the TLS port wrote 3.8 MB of stack traces in 8 s; those warnings are now off.
The first version also missed that Armeria keeps the requests of a closed HTTP/1 connection for 1 s, and 30,000 accumulated. They now count in a limit of their own.

**Options that were rejected,** from reading Armeria's and Netty's code:

| option | why not |
| --- | --- |
| Count requests in a decorator only | Armeria answers `OPTIONS *` and HTTP/2 pings itself. So the input bytes count too. |
| Only pause reading | Netty drains the socket after a half-close, paused or not. Such a connection is closed. |
| Refuse new connections at the limit | A client with a token is anonymous at first, so that is a lockout. |
| Replace the oldest connection at once | A client that reconnects in a loop would end every handshake in progress. Each gets 200 ms, which [proved too short for a burst](connection-burst.md). |
| Charge all handshakes | Thousands of clients that reconnect would share a quarter of a core. A valid token refunds the time. |

**Cost.** One handler per connection and one decorator per request; not measured. Probes without a token share a quarter of a core with
any flood, and their idle connections can be closed.

**Limits.** Memory is estimated, not measured, and CPU time is that of reads and their flushes. A flood of new connections from a client's
own address delays that client, since nothing tells them apart. One that fills the kernel's accept queue delays everyone.

**Tests.** `PublicPortGuardTest.closesAnAnonymousConnectionWhoseResponsesAccumulate` and `idleConnectionsDoNotLockOutAClientWithAToken`;
`AnonymousBudgetTest` on virtual time; `ConsoleRouteTest`.
