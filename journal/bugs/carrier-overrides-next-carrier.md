# A carrier's future times overrode the next carrier

**Found by** an independent tester of 0.7.0, a model (F61). A carrier sent a price 290 s ahead. It survived the truck's transfer, or its removal and creation, and superseded the next carrier's updates.

**Cause.** Any sender's time may be 5 minutes ahead, and no time of a client was ever lowered.

**Fix, in format 8.** A carrier's future time does not raise the row's verified time, and sets a flag. An update that removes such a truck or changes its carrier first lowers the unverified times to the row's last update (`CarrierTimes`).
That includes the times which updates without a time have inherited from them.

| Rejected, from reasoning only | Why |
| --- | --- |
| Refuse a carrier's time that is over 2 s ahead | Phones with a fast clock would stop reporting. |
| Store the time of arrival instead | A delayed update of such a phone would replace its newer one. |
| Lower all future times at a transfer | The operator's own updates would depend on their order. |

**Remains.** While the truck is the carrier's, its future times supersede the operator's current ones. An update without a time always applies. A backup does not have the flag.

**Test.** `CarrierIsolationTest.futureTimesEndWithTheTransferOrRemoval`, and two tests of what must not be lowered.
