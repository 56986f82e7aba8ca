# N30: replacements of a lost majority never joined

Found by an independent tester, a model, with `operator/lost_majority_new_addresses.py`.

**Symptom.** Two of three machines were replaced at new addresses, and no node became ready.

**Cause.** An empty node opened its replicas only once the state had its address, and control needed those replicas to change the state.

**Fix.** After 5 s without an answer from a control leader, the node opens them anyway. A duplicate is now kept out by the receivers ([N27](replaced-process-votes.md)), which accept
another address only if their own configuration overrides the one in their view.

**Cost.** None beyond those 5 s.

**Test.** `NodeReplacementTest.replacementsOfALostMajorityJoinAtNewAddresses`.
