# Trucks that gained fixes ended the nodes for good

Found by an independent tester, a model. A fleet at the limit for new trucks grew from 1 to 28 fixes, and the nodes could not start again with the same heap.

**Cause.** Admission refused only new ids, and a row can grow to four times its size.

**Fix.** A second limit, at a quarter of the heap. Above it a batch carries `forbids_growth`, and every replica refuses the updates that would enlarge a row.
Gateways set the flag when control reports such a node. A leader also sets it from its own heap, because that report takes a second.
The refusal precedes the recording of an update's number, so a retry applies it. It covers the truck's later updates in the operation.

**Not built.** Counting every truck at 32 fixes would never refuse a known truck, but would refuse fleets that fit today.

**Cost.** Past the limit, a truck cannot gain fixes or a longer equipment name until a heap grows or other trucks shrink. Data that outgrew the heap
under an earlier version still needs a larger heap to start.

**Test.** `RowGrowthTest`.
