# Common HTTP clients cannot read `GET /v1/export` with many partitions (open for the default request)

**Found by** an independent tester, a model. With 1,024 partitions, aiohttp and Node.js's `fetch` refuse the response. `skyline export`, which uses
gRPC, and Python's `requests` work.

**Cause.** The header `skyline-cut` has 17 bytes per partition, which exceeds their limits from about 480 and 950 partitions.

**No default serves both kinds of client.** The documents of every release promise the cut in that header and one update per line, and programs with higher limits
rely on both. 4,096 decimal numbers with commas take at least 8,191 bytes, and aiohttp's limit is 8,190. The requests of the two kinds do not differ.

| option | verdict |
| --- | --- |
| Omit the header above a size | Rejected: it breaks programs that work today. |
| Several headers | Rejected: Node.js limits their sum, and a client that reads the first value would get part of the cut without an error. |
| Decide by `User-Agent` | Rejected: both libraries can be configured for larger headers, and such programs would lose the cut. |
| `?cut=body` moves the cut to a first line | Built. A client that fails today must add the parameter. |

**Cost.** One query parameter. With it, the first line is no update, so a program must skip it, and `import` of versions before 0.4.0 reports it as a bad row. The default request is unchanged.

**Tests.** `HttpApiTest.exportsJsonLinesAndNeverTruncatesSilently`, `BackupIT.backupWithTheCutInTheBodyRestores` and `ExportHeaderTest`, whose case of the default request is still expected to fail.
