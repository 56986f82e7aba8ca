# A second sync of a directory was trusted after a failed one (K12)

**Found by** a model that checked the argument of [sync-after-failed-sync.md](sync-after-failed-sync.md), that a directory's entries cannot be made dirty again. `PageCacheDisk` now models directories, and showed the loss of a segment, a snapshot and a feed file.

**Fix.** `Disk.renewEntry` renames a file and renames it back. The log's writer and the feed do that before a retry, and each start does it for all segments, snapshots and feed files. A start also completes a renewal that a crash has interrupted.

| option | verdict |
| --- | --- |
| A hard link that is renamed over the file | POSIX defines that as doing nothing. |
| A copy that is renamed over the file | Needs free space at a start, and time for each snapshot. |
| Two renames | Chosen. The file is missing for an instant, and 0.7.0 would not restore it after a crash in that instant. It would count it as lost. |

**Cost.** Two renames per file at a start, and none in normal work.

**Not covered.** The small files in `data_dir` itself, such as the view, are written again by a retry, but not by a restart. No real file system's failure was run.

**Tests.** `...WhoseDirectorySyncFailedIsDurable...` in `LogRecoveryTest`, `SnapshotFilesTest` and `ChangeFeedTest`.
