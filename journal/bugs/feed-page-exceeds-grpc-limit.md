# A feed page exceeded gRPC's default limit of 4 MiB (C1)

**Found by** an independent tester, a model. After 550 changes, one entry expired 2,000 trucks with 32 fixes and 16 long tags. The page had 4,428,283 bytes, so a default gRPC client could never pass its cursor.

**Cause.** The merger added any block while the page had a byte left. So did a partition's own feed for entries that were not written yet.

**Fix.** A block that does not fit begins the next page.

**Limit.** A cursor cannot split an entry, so this relies on the limit of about 2,000 trucks per entry, which take up to 3.6 MB.

**Test.** `ChangeFeedTest.blockThatExceedsAPageIsAloneInIt`.
