# N70: unusable security files were accepted

Found by an independent tester, a model. A token whose hash was in upper case got 401. A node whose certificate lacked the DNS name `node.skyline.internal` ran, but never became ready.

## Cause

Hashes were compared as text. The validator checked the certificate's subject, but peers match the alternative names if there is a DNS name among them.

## Fix

A hash is read in any letter case. A key that is no SHA-256, a hash with two levels in different letter case, and such a certificate stop the node at its start with the cause.

Another tester, a model, found that P-521 and Ed25519 keys passed the check and failed every handshake, because the JDK signs with more schemes than the TLS provider offers. They are refused now.
That check compared only the size of the curve, so a key on secp256k1 or a Brainpool curve was refused as not matching its certificate. It compares the identifier of the curve now.
A client's unreadable token file is named, and like an invalid option of `cluster start` it gives the exit code 2.

## Cost

A malformed line, which was ignored, now stops the start.

## Tests

`RotatedFilesTest`.
