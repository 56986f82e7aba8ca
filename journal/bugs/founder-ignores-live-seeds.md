# N32: an empty founder ignored its live seeds

Found by an independent tester, a model, with `operator/founder_ignores_live_seeds.py`.

**Symptom.** Founder 1 waited for the dead founders 2 and 3, although seeds 4 and 5 were running.

**Cause.** It asked only the founders for a state.

**Fix.** `FoundingSurvey` asks every seed and every former member, 16 at a time.

**Cost.** A seed that drops packets delays the creation of a cluster by up to 1.5 s per round.

**Test.** `FoundingTest.emptyFounderJoinsThroughASeedThatIsNoFounder`.
