# N49: commits of over 1 s froze the trucks of a handoff

Found by an independent tester, a model, with `storage/slow_commit_freezes_truck.py`.

**Symptom.** With syncs of 1.1 s, a moving truck took no update. Reads beside a writer failed too.

**Cause.** Each attempt of a call to a leader had 1 s, and each retry proposed the adoption again.

**Fix.** An attempt now lasts for the call's 4 s while the leader answers polls. A repeated adoption is answered from the state, without an entry.

**Cost.** A call that is stuck at a leader which still answers polls is no longer repeated after 1 s.

**Test.** `HandoffAvailabilityTest.handoffEndsAlthoughEveryCommitTakesOverOneSecond`, which failed 3 of 3 seeds without both changes.

That test first allowed one update, 20 s after the adoption. It failed in 4 of 100 seeds although the handoffs had ended: an update that waits behind another entry exceeds the 3 s of its attempt, and the repetition
then exceeds the request's 5 s. It now allows two updates from 15 s on, which keeps the deadline of 25 s. Its final read still fails in 2 of 40 seeds, with `no reachable leader`; that cause is not known.
