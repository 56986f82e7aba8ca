# A dozen queries for different equipment ended a node

Found by an independent tester, a model. The fleet had 400,000 trucks with 40 names, and the heap 1 GB.

**Cause.** Each name's pruner had arrays for all slots of its partition. Its zone stayed for 10 minutes, so the gateway's quota did not bound their number.

**Fix.** A name's pruner keeps its trucks in compact rows (`RowMap`), and is rebuilt once three quarters of them are free. A truck has one
name, so the rows of all names together follow the size of the fleet. What remains is about 30 KB per name and partition. The quota bounds the
names in use, and a coordinator keeps idle zones for 64 more.

**Cost.** A hash look-up per update and name. A query for a name beyond the 64 most recent loads its zone again.

**Tests.** `EquipmentPrunerTest` and `EquipmentZonesTest`.

## It came back

The same case then ended 0.4.0 in 4 of 7 runs. The others passed with about 950 of 1,024 MB live.

**Cause.** A heap dump after 22 names had 357 MB in pruners, 143 MB in zones and 87 MB in rows. Each truck has a certificate in the pruner of all trucks and another in that of its name, 390 bytes each. A pruner kept
215 KB of its workers' buffers, not 30. The 320 arrays of certificates have about 520 KB, just over half a region of G1, so each can take a whole one. None of that was counted: engines were an estimate, and zones had a floor.

**Fix.** Pruners are counted with their buffers and regions, and keep one worker after their first build. A name's pruner gets certificates only while the node is below 65% of its heap, and releases them above 80%.
Without them it takes about 50 KB, and the zone's filters do the pruning. [The other limits](uncounted-memory.md#standing-queries-on-an-admitted-fleet) bound the zones.

On real processes, the original case had no full collection, and at most 841 MB after a young one. With standing queries for all 40 names and one without, all were fresh with 744 MB live.

**Cost.** On a node above 65%, names ship more trucks, and their zones are up to twice as large.

**Test.** `SourceMemoryTest`.
