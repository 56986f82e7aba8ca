# N18: Java wrote an id with an unpaired surrogate to another truck

**Found by.** An independent tester, a model.

**How it showed.** The update changed the truck whose id has `?` instead.

**Cause.** Protobuf's encoder replaces the surrogate, so the gateway's check never saw it.

**Fix.** The client refuses such a `truck_id` or `equipment` in updates, reads and queries. JSON keeps the surrogate, so the other clients get the gateway's error, which now covers `equipment` too.

**Cost.** One pass over two strings per update.

**Tests.** `UpdateWriterTest.unpairedSurrogateIsRefusedAndFailsNoOther`, `EquipmentTest.unpairedSurrogateIsRefused`.
