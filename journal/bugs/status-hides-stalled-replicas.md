# `status` named no problem for a stalled learner or for failing snapshots

**Found by** testers, models, beside other bugs, such as [a missing segment](missing-segment-blocks-follower.md).

**Symptom.** A replica stayed a learner, or a node could store no snapshot of its own, and `status` exited with 0.

**Cause.** Neither is a storage failure, since the group keeps working, so no report had them.

**Fix.** A replica's report has the cause of its last failed snapshot. It also says whether the placement has had it as a voter for 2 minutes while it was not a caught-up one. `GroupProblems` names both, the second only if the group has a leader.
Control plans nothing from either.

**Cost.** Two optional fields in the report. `status` also exits with 1 while a working copy of one replica takes over 2 minutes.

**Test.** `StatusProblemsTest`. Both cases fail without the fields.
