# K7: after an upgrade a late removal was reported as applied

**Found by.** Admitted by the repository, in update-order.md.

**How it showed.** A removal older than a truck's return got `applied: true`, although the truck stayed as it was.

**Cause.** Format 1 gave the empty equipment of a returned truck the time of its removal, and dropping that time counted as a change.

**Fix.** Migration flags an empty equipment that has a time, and dropping a flagged one is no change. Clearing the time instead would have changed how entries of format 2 replay.

**Cost.** Rows cannot tell this from an equipment that was cleared before the upgrade, so dropping that is `applied: false` too.

**Tests.** `GoldenClusterTest`, whose fourth update expected `applied: true` before.
