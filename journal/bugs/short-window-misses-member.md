# A short window missed a member beyond its bound

**Symptom.** Seed 1341 of the evaluator's simulation with windows had a `total_count` of 6, and 4 members where 5 were due. The 180 seeds of the test suite passed.

**Cause.** A batch without a change inside the bound only sent the new count. That is wrong once the answer has shrunk below the window's end:
the prefix keeps its bound, so the next member beyond it belongs in the window. Any later change inside the bound repaired the window, which is why few seeds saw it.

**Fix.** The shortcut also requires that the prefix is long enough. `WindowRefillTest` failed before it.

Seeds 1,000 to 3,999 then had no wrong window. Seed 3415 fails on a query without a window, because the simulation forbids the removal of a non-member.
That truck is 5.7e-10 below the threshold, where a zone sends such removals on purpose.
