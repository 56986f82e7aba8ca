# O5: replacing a seed at a new address stopped all writes twice

Found by an independent tester, a model. The new node rejoined only after every other node had restarted, and each restart left one replica of three.

**Cause.** An address in `seeds` always won over the view, so that a cluster can restart after all its nodes have moved.

**Fix.** It no longer wins once the process has seen control move that node away from it. Preferring the view whenever it differs would break nodes that dial a seed through another address.

**Limit.** The record is in memory, so `seeds` must still be corrected before the next restart.

**Test.** `NewAddressTest.seedRejoinsAtANewAddressWhileTheOtherNodesKeepRunning`.
