# K19: a query is not listed once a second

**Admitted by** the repository: [gaps of 1.9 to 3.4 s](../cold-gateways.md#what-is-left) on restarted gateways.

**Cause.** In the traced runs, a stream shared its HTTP/2 connection with thousands of unary calls. It began a message that exceeded the window, and the client's window update waited behind those calls.
No listing can pass a message that has begun. A proxy that holds the client's updates reproduces it.

**Partly fixed.** Clients grant more once half of the window is used. From then until the grant, an answer that may not fit is held, and its query is listed without it.
A client that leaves half of the window used for 10 s grants later than that, so the rule ends for its stream.

**Cost.** On a shared connection, a large answer can leave one round trip later.

**Open.** An answer that exceeds the window while less than half of it is used. The client then grants nothing until the message has begun.

| option | verdict |
| --- | --- |
| Collect the window for the whole answer in the reserve | Hiding half of the window stops the grants, so it works only for answers that fit anyway. |
| Hold large answers while the connection has unread requests | On a busy connection that never ends, so it needs a timeout, after which the gap is the same. |
| Split an answer over messages | It would close the gap. But a frame is an exact answer at its cut, so it needs a new protocol. |

**No fix exists within the protocol.** The messages of a stream are ordered, and an answer is one message. One that exceeds the client's whole window cannot end without a grant, and the client alone decides when that arrives.
Compression would only move the size. The Java client opens a connection for each watch stream, so only programs that share their own gRPC channel are affected, and those would not know a new protocol.

Longer gaps had [another cause](reserve-released-behind-unread-requests.md). A driver that is short of CPU time also fails `listing`, although the frames [wait in its own sockets](late-fresh-frames.md): 4,758 times in that run.

**Tests.** `SharedConnectionTest`: `queryIsListedWhileALargeAnswerWaitsForAWindowUpdateThatIsDue`, and `queryIsListedWhileAnAnswerExceedsTheWholeWindow`, which is expected to fail.
The runs with restarted gateways were not repeated.
