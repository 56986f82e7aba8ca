# A burst of clients with credentials livelocked a port

**Found by** an independent tester, a model, as a regression of [N34](pipelined-requests-without-token.md). Of 6,000 TLS clients that
connected within 1 s with a valid token, 2,152 were served, after 47,167 resets.

**Cause.** Above its limit, `AnonymousBudget` reset the oldest connection after 200 ms. Thousands of concurrent handshakes take seconds, so each was reset, and
its retry evicted another. The peer port has the same budget.

**Fix.** At the limit, a port stops accepting, and a connection has 30 s to authenticate.

- `AcceptDelayBudget` bounds that delay: 10 s, or 3 s on the peer port. A connection that authenticates refunds eight times its share of it. So a long burst
  keeps the budget, and a flood exhausts it, after which the 200 ms apply.
- A quarter of the connections keep their 30 s even then. Without them, the simulation stayed in the livelock after a flood had ended.
- Of addresses with equally many connections, the oldest is evicted. It was the first in hash order, which is often a new one, so a flood from many addresses stalled the accept queue.

| rejected option | why not |
| --- | --- |
| A higher limit | A larger burst has the same livelock. |
| A fixed lifetime of 10 s | By calculation, 1,100 idle connections would delay each peer by 170 s at `ulimit -n 1024`. |
| Detect a flood by connections that time out | It could close each one just before the timeout. |

**Result.** Single runs on four shared CPUs, all without a reset: 6,000 clients at heaps of 256, 512 and 1,024 MB, and 12,000 at 1,024 MB.
On the peer port, 2,000 peers connected within 2.5 s, against 1,413 after 52,481 resets before the fix. So did 600 at `ulimit -n 1024`.

A first script for the peer port still saw 2,775 resets, against 44,994 before the fix. It did not acknowledge the server's HTTP/2 settings, as a node does, and
`PeerPortGuard` checks the certificate only after a read.

**Cost.** The start of a flood cannot be told from a burst, so it delays new connections once. Behind 4,000 idle connections, a client with a token waited 9.7 s, and later ones 0.1 to 0.2 s.
Behind 1,100 at `ulimit -n 1024`, a peer waited 6.0 s, and later ones 4.3 to 4.4 s. Established connections are unaffected.

**Test.** `ConnectionBurstTest`, on virtual time.
