# N37: idle connections to the peer port exhausted file descriptors

**Found by** an independent tester, a model: 1,100 TCP connections without a certificate, at `ulimit -n 1024`.

**Cause.** gRPC's server has no limit on connections.

**Fix.** `PeerPortGuard` charges each accepted connection to an [anonymous budget](pipelined-requests-without-token.md) until its
handshake shows a node certificate. They get a sixteenth of the descriptors, 512 at most, and may send 32 KiB each. The holder of `client.pem`
stays anonymous. Without TLS, a connection's first bytes exempt it.

**Cost.** During a flood, a peer's new connection waits in the accept queue, which advances by the limit every 200 ms: by calculation 3.4 s
behind 1,100 connections at `ulimit -n 1024`, and 0.4 s from 8,192. Established connections are unaffected.
[The fix for bursts](connection-burst.md) lengthened that wait.

**Test.** `PeerNetworkTest.newConnectionsReplaceIdleOnesAndAPeerStillConnects`.
