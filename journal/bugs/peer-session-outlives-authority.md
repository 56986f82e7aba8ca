# A peer's TLS session outlived its authority

**Known** as part of K42: open connections kept their certificates, so a leaked key worked until a rolling restart.
The first fix only closed those connections. Its test, written by a model, showed that the withdrawn client then connected again, evidently by resuming its TLS session.

**Cause.** Only a full handshake checked the certificate.

**Fix.** The peer port checks each call's session against the present authorities, and each connection once a second. A session caches its acceptance until the files change.

**What failed.** That passed its test and was committed, but the documented replacement then took three real nodes down for good: honest nodes also resumed their old sessions.
A node now makes its calls on new channels after each change of its files (`PeerNetworkTest.connectedNodeOutlastsTheReplacementOfTheAuthority`). Nodes of 0.7.0 do not, so the authority must not be replaced during an upgrade.

**Cost.** The last step of replacing the authority resets the streams that were opened with the old certificates, once. In one run on three real nodes, none of 420 rounds of updates and a query failed during the steps, and the slowest took 0.46 s.

**Remains, by argument.** A directory without `gateway.pem` still serves `node.pem`. Serving a certificate reveals no key, and no new one can be issued without `ca-key.pem`. A key that a proxy was given ends with its authority, which now needs no restart.
`read.token` is meant to export, and `dispatcher.token` cannot. A node does not check again the servers of its own outgoing connections.

**Test.** `PeerNetworkTest.openConnectionEndsWithTheTrustInItsAuthority`.
