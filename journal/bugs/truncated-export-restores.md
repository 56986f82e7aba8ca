# K3: a truncated JSON Lines export restored without an error

Found by a reviewer of 0.7.0, a model. That release had removed the markers of [0.6.0](truncated-backup.md).

**Fix.** `ExportEncoder` writes them again, for the command and the HTTP API, with other white space. The old suffixes would have broken a documented procedure of 0.7.0: `import` takes a marked line for an export, also after its `field_times_ms` was deleted. The new ones count only beside that field.

**Cost.** Three bytes per line. A part that `grep` or `head` has selected is refused like a truncated file, and the message names `jq -c .`, which removes the markers.

**Limits.** An export that 0.7.0 wrote, and CSV, have no marker. One that ends between rows is a valid export of a smaller fleet, so `restore` can only note that.

**Tests.** `JsonLinesExportTest` and `HttpApiTest.exportsJsonLinesAndNeverTruncatesSilently`.
