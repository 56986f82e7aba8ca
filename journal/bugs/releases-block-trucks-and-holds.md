# Releases in advance blocked new trucks and the holds of others

**Found by** an independent tester of 0.7.0, a model (F47): 120,000 releases for unknown trucks made a node of 256 MB refuse all new trucks. K45 was known: any subject could end an id in advance, or make a truck refuse all holds.

**Cause.** Each such release took about 450 bytes of the trucks' memory for an hour, up to 300,000 per partition. An ended id and an overflow had no subject.

**Fix, in format 8.** A partition records releases for at most 1,000 unknown trucks, and refuses more with `RESOURCE_EXHAUSTED`. [Their registrations are freed](refused-updates-leave-registrations.md).
An id that is released in advance is hashed with its subject, unless that is an admin. From 90% of a limit, a release stores one id that stands for all of its subject, and only that subject's holds of the truck are refused.

**Cost.** A subject's own releases in advance stop its holds of a truck at 1,800 ids instead of 2,000. A client can use up the 1,000 unknown trucks for everyone, which affects no truck that exists.

**Open.** Holds that have begun and ended still share the limits, and the trucks' memory. A stored id is a hash without a subject, so counting by subject needs another layout. Such a subject could as well keep the truck held.
`HoldTest.endedHoldsOfOneSubjectBlockNoOther` is expected to fail.

**Tests.** `HoldTest.releasesForUnknownTrucksTakeBoundedMemory` and `releasesInAdvanceBlockNoOtherSubject`.
