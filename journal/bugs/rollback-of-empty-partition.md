# A restored partition without entries drew a new sequence base

**Symptom.** After a rollback, a resumed query got `OUT_OF_RANGE` instead of a reset.

**Cause.** The first command of a log draws its base. A copy from before that command drew another, so the client's cut looked like one of another cluster.

**Fix.** The first leader commits an empty entry before it serves. Deriving the base from the cluster id would not do: the restored log has no time from which to skip, and would use the lost sequences again.
A copy that an earlier release wrote before the partition's first update still has no base.
