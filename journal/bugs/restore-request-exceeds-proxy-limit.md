# F55: a restore of large rows failed behind nginx

Found by an independent tester of 0.7.0, a model. The cluster then stayed locked.

**Cause.** A request had 1,000 rows of any size, which exceeded the proxy's 1 MiB.

**Fix.** A request also ends at 256 KiB. The `restore_id` does not depend on the pages, so this release continues a restore that 0.7.0 began.

**Test.** `RestorerTest.requestsWithLargeRowsStayBelowOneMebibyte`. Its first version passed without the fix, because its rows were too small.
