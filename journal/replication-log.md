# The shared write-ahead log

## Problem

Forty groups share one file and one sync. It must survive torn writes, corruption and a full disk, keep little on the
heap, and let go of old segments although some groups are idle. Only the chosen options were built; the numbers for the
others are estimates.

## Commands on the heap

- **Keep entries until the next snapshot**, as MicroRaft does. With an 8 MB partition and a tail for lagging followers,
  that is about 300 MB per node of objects that live for a minute, and far more during an import.
- **Snapshot more often.** Halving the heap doubles the snapshot writes, which already equal the log's 7 MB/s.
- **Chosen: keep addresses, and a 16 MiB cache.** A lagging follower or a restart reads from the segment. The price is a
  file read on the group thread, at most about 512 KiB per append, usually from the page cache.

## Corruption

- **Stop at the first bad frame.** Simple, but one bad sector in an obsolete segment discards everything after it.
- **Skip it and go on.** Unsafe by itself: if the lost frame held a truncation, entries of two terms are spliced into a
  log that no leader ever had.
- **Chosen: each entry stores its predecessor's term**, 4 bytes. Replay accepts only linked entries, which turns any
  corruption into the old-disk case that rejoin handles. It also made records for truncation and snapshot installation
  unnecessary. With the link check removed, `LogRecoveryTest` fails at its second seed.

Checksums are per frame, not per record. The pages of one unsynced write can reach the disk in any order, so an intact
record after a bad one would not prove corruption. An intact frame after a bad one does.

## Idle groups

- **Force a snapshot.** Rewrites 8 MB to free a few entries, and fails for uncommitted entries and for a group that is
  on disk but not open.
- **Chosen: copy the group's live entries to the end of the log.** Replay treats an entry that it already has as a new
  address.

## Full disk

The writer repeats the same frame at the same offset until it succeeds, and the node stays silent meanwhile. Refusing
writes early, at a free-space threshold, would keep reads alive when all disks fill together. It was not built, because
a leader that is short of space would then refuse writes that the other two replicas could take.

Segments are not preallocated. Zero-filling would spare each sync a size update, and double the bytes written. Not measured.
