# A probability exceeded 1, and its last bits depended on the order of creation

Found by an independent tester, a model. The only truck of a fleet had 1.0000000000000002, and six trucks got other bits when they were created in reverse.

**Causes.** A split cloud's probability is a sum of rounded shares. Factors were multiplied in the order of their rivals' slots.

**Fix.** A sum within 32 ulps of 1 is 1. `FactorList` orders rivals by a hash of their criteria and fixes, and by those bytes if hashes collide.

**Limits.** Partial certificates and dense trucks still depend on history, as documented. Equal trucks form two groups if another
truck's 32-bit hash collides with theirs, and the product of two groups may differ from that of one in its last bit.

**Cost.** 8 bytes per slot of a zone, and one read per undecided rival. Its time was not measured.

**Tests.** `RoundingHistoryTest.probabilityBitsDoNotDependOnSlots` and `unbeatenSplitCloudHasAProbabilityOfExactlyOne`, and `FactorListTest`.
