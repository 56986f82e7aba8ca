# K5 and K16: a restart of the sink applies finished records again

**Admitted by** the repository, and reproduced by an independent tester of 0.7.0, a model. A record that was refused as over 5 minutes ahead applied at a restart, and the next one undid a later update (K5).
The last record of an idle topic revived a truck whose tombstone had been freed (K16). Another tester, a model, saw a restart apply a carrier's refused record after the truck had joined that carrier.

**Cause.** The sink never committed past the record with the highest timestamp, and a repeated record could get another time.

**Fix.** The sink commits exactly the finished records, and waits up to 1 s for pending ones before a commit. [A repeated record keeps its time](../kafka-positions.md).

**What remains.** A worker that is killed delivers the records since its last commit again, which is a minute by default. A refused record among them applies if the cause has ended by then,
and a tombstone retention must exceed that delay like any other.

**Tests.** `SkylineSinkTaskTest.exactlyTheAcknowledgedRecordsAreCommitted`, and `ConnectorsTest.killsLoseNothingAndTakeNoTruckBack`, which now expects no lag.
