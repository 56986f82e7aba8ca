# Concurrent exports ended nodes

Found by an independent tester, a model: eight exports of 550,000 trucks on a heap of 512 MB.

**Cause.** Each export copied all rows of the led partitions before its limit was checked, and that limit counted no bytes. Scans for tombstones,
expired positions and ownership claims copied every led partition too, and a snapshot held a copy beside its encoded form.

**Fix.** A `RowView` copies nothing. The table saves a row in its open views before it overwrites it. When a node's captures retain 2% of the heap, the largest
moves to a temporary file. At 10% the disk has failed or is too slow, and the newest export is dropped. The scans, and snapshots of over 16 MB, use views too.

| option not built | reason |
| --- | --- |
| A byte limit on copies | It refuses exports that fit, and a full node may not have room for one copy. |
| Copy-on-write pages | A page has 256 rows, so one request of 10,000 updates copies them all. |
| Always write to disk | A full disk would prevent a backup. |

**Cost.** An uncontended monitor per row write, not measured. A slow export under updates takes disk space for one copy of the rows.

**Not done.** The encoded chunks of a snapshot are on the heap while it is written, sent or installed.

**Tests.** `ExportCapturesTest` and `RowViewTest`.
