# A carrier's token raised the send-time watermark

**Cause.** A partition accepted a `first_sent_at_ms` up to 12 hours ahead, from any writer. When it evicted that writer an hour later, the time became its watermark.
It then refused every other writer's numbered updates until each had learned the new time, and their pending retries ended with `UNKNOWN`. The limit counts from the
watermark, so this could be repeated without bound. A timed update that cancels an abandoned one stored its send time too.

**Fix.** For a carrier the lead is 1.5 s (`CurrentRules.limitSendTime`). Evictions are 2 s apart, so the watermark cannot outrun the clock. A timed update still cancels, with its time lowered to that limit.

**Rejected.** A limit at the gateway would give a retry a later time than its first attempt. A second table of writers for carriers would change snapshots, handoffs and backups.

**Later.** A carrier that created 20,000 writer ids in one partition still evicted other writers early, [until 0.8.0](carrier-blocks-other-writer.md).

**Test.** `NumberedUpdateTest.sendTimeOfACarrierRefusesNoOtherWriter`.
