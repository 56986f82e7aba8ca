# A zone missed the refusal of an engine that could not restart

An independent tester, a model, found this by reading the change that reserves the memory of engines. It showed in a simulation, and was not reproduced on real nodes. No release had it.

**How it showed.** A live zone's engine stopped, as after an overflow of its queue or the installation of a snapshot, and its successor did not fit for 20 s. The zone then neither failed nor got further batches, and its queries got no error.

**Cause.** `CandidateRole.refuseStreams` forgets the streams, and sends refusals with the engine id 0. `PartitionLink` delivered a batch only if its engine id was that of the stream's last announcement, which is 0 only before the first.
The replica kept closing epochs, so the zone had no reason to request the stream again, even once memory was free.

**Fix.** `PartitionLink` also delivers a refusal with the engine id 0 to an announced stream. The zone fails and loads again, as documented. No message changes.

**Test.** `ZoneAdmissionTest.liveZoneFailsIfItsEngineCannotRestart`, which fails without the fix.
