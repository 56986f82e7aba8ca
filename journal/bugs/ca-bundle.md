# Nodes trusted only the last authority in `ca.pem`

**Found by** a tester, a model.

**Symptom.** With an old and a new generated authority in `ca.pem`, a restarted node passed its checks, reached no peer and never became ready. No order of the two allowed a rolling rotation.

**Cause.** gRPC's loader stores certificates under their subject, and all generated authorities have the same one. The check at the start used another loader, which keeps all.

**Fix.** The peer port, peer channels and the fault tests' direct channels use the loader of that check. The Java client loads through Netty, which keeps all, so it needed no change.

**Cost.** None.

**Tests.** `PeerNetworkTest.trustsEveryAuthorityOfABundleInBothDirections`, and `GatewaysTest`, which also covers the Java client.
Three real nodes went through the documented rotation, nine restarts, under a writer that tried each gateway in turn: 716 of 716 updates were acknowledged and kept.
Halfway, the CLI and the JavaScript and Python clients reached an old and a new certificate with one bundle.
