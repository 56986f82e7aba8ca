# The sink rejects valid records if only one gateway refuses its token

**Found by** an independent tester of 0.7.0, a model. One of two gateways refused the sink's host name. 19 of 40 valid records went to the dead-letter topic and were committed, and the task kept running.

**Cause.** `PERMISSION_DENIED` refuses both a caller and one update of a carrier. The sink told them apart with a second request, which reached the other gateway.

**Fix.** The message of the refusal itself decides. `CarrierRefusals` has the two that concern one update, and every other one fails the task.

**Test.** `SkylineSinkTaskTest.deniedCallerFailsTheTaskAndOnlyADeniedUpdateIsSkipped`.
