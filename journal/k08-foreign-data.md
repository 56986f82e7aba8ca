# K8: foreign data was not always detected

Admitted by the repository, in [cluster identity](cluster-identity.md).

**Symptom.** A node opened a single log segment or snapshot of another cluster. A cursor of one cluster that version 0.1.0 began is accepted by another such cluster.

**Cause.** Only directories named their cluster, and every log of version 0.1.0 has sequence base 0.

**Fixed** for the log and the snapshots. Each segment has a record with the cluster id, which a founder appends once it has one, and so has each snapshot's header. A node refuses to start on a file with another id.
A header field would have missed the first segment of every founder. Files that earlier versions wrote, and single files of a change feed, name no cluster.

**Still open** for cursors. One that was issued before the upgrade is the same number in both clusters and must stay valid, so it cannot be refused. Later ones could be: the first leader of this version would move a log of base 0
to a drawn base, store the last old sequence in the snapshot, and accept base 0 only up to it. That was not attempted.

**Cost.** 41 bytes per segment and 38 per snapshot. Version 0.2.0 cannot read the new record.

**Tests.** `ForeignFileTest`. `ForeignCursorTest` is expected to fail.
