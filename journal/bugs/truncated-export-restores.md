# K3: a truncated JSON Lines export restored without an error

Found by a reviewer of 0.7.0, a model. That release had removed the markers of [0.6.0](truncated-backup.md).

**Fix.** `ExportEncoder` writes them again, for the command and the HTTP API, with other white space. The old suffixes would have broken a documented procedure of 0.7.0: `import` takes a marked line for an export, also after its `field_times_ms` was deleted. The new ones count only beside that field.

**Cost.** Three bytes per line. A part that `grep` or `head` has selected is refused like a truncated file, and the message names `jq -c .`, which removes the markers.

| 200,000 trucks, one node, 4 shared vCPUs | `export` to JSON Lines | `GET /v1/export` |
| --- | --- | --- |
| 0.7.0 | 3.0 to 3.1 s | 3.3 to 4.3 s |
| One JSON generator per line (dropped) | 3.8 to 4.2 s | 4.2 to 4.6 s |
| One per page | 3.0 to 3.5 s | 4.0 to 4.4 s |

Each cell has three or four calls in one run, not alternated. The later rows include all other changes of this release, and the rest of the HTTP difference was not traced.

**Limits.** An export that 0.7.0 wrote, and CSV, have no marker. One that ends between rows is a valid export of a smaller fleet, so `restore` can only note that.

**Tests.** `JsonLinesExportTest` and `HttpApiTest.exportsJsonLinesAndNeverTruncatesSilently`.
