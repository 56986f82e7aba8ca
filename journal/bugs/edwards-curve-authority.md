# A certificate from an Ed25519 authority passed the start checks

Found by an independent tester, a model. Both nodes started, and every peer handshake failed with "io exception".

**Cause.** `TlsValidator` checked the node's key, but not the signatures of its chain. The JDK verifies EdDSA outside a handshake, and the TLS provider offers no such scheme in one.

**Fix.** A node refuses to start if a certificate of its chain has an EdDSA signature, and names it and the algorithm.
The first version also checked a trusted intermediate, whose signature no handshake verifies. Another model tester showed that this stopped a cluster that ran on 0.5.0, so the check now ends there.

**Cost.** None: such a node could not join.

**Test.** `RotatedFilesTest.certificateWithAnEdwardsCurveSignatureIsRefused` failed before the fix, and `trustedIntermediateMayHaveAnEdwardsCurveSignature` with its first version.
