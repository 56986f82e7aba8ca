# A dozen queries for different equipment ended a node

Found by an independent tester, a model. The fleet had 400,000 trucks with 40 names, and the heap 1 GB.

**Cause.** Each name's pruner had arrays for all slots of its partition. Its zone stayed for 10 minutes, so the gateway's quota did not bound their number.

**Fix.** A name's pruner keeps its trucks in compact rows (`RowMap`), and is rebuilt once three quarters of them are free. A truck has one
name, so the rows of all names together follow the size of the fleet. What remains is about 30 KB per name and partition. The quota bounds the
names in use, and a coordinator keeps idle zones for 64 more.

**Not done.** No admission counts those 30 KB. With 192 names they take about 6 MB per led partition.

**Cost.** A hash look-up per update and name. A query for a name beyond the 64 most recent loads its zone again.

**Tests.** `EquipmentPrunerTest` and `EquipmentZonesTest`.
