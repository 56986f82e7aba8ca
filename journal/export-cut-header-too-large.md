# Common HTTP clients cannot read `GET /v1/export` with many partitions (open)

**Found by** an independent tester, a model. With 1,024 partitions, aiohttp and Node.js's `fetch` refuse the response. `skyline export`, which uses
gRPC, and Python's `requests` work.

**Cause.** The header `skyline-cut` has 17 bytes per partition, which exceeds their limits from about 480 and 950 partitions.

**No fix was attempted.** Several headers would not help Node.js, which limits their sum. Dropping the header breaks the programs that read it today. The cut
has to move into the body, which changes the backup format.

**Test.** `ExportHeaderTest.headersFitCommonClientsWithTheMostPartitions`, expected to fail.
