# Python did not leave a dead gateway that was listed twice

Found by an independent tester, a model.

**Cause.** The next gateway was the one after the first copy of the URL, which was the second copy.

**Fix.** Repeated URLs are dropped.

**Test.** `test_leaves_a_failing_gateway_that_is_listed_twice`.
