# The console's explanation made false statements

Found by an independent tester, a model. It said "No truck beats it" of a truck with other equipment, "0.906 is below the threshold 0.906", and gave the threshold as the first cause for a booked truck.

**Cause.** Rivals come only from the query's equipment. The probability always had three digits. The gateway reports a probability of 0 for a truck that is booked, expired or has other equipment.

**Fix.** The note names what was compared. The probability gets digits until it is on the stated side of the threshold. Those three causes replace the threshold.

**Cost.** None at run time. The text of `skyline explain` changed; its JSON did not.

**Test.** "explains other equipment" in `console.test.js`, and `model.test.js`.

## The command line

Another tester, a model, found the same statements in `skyline explain`: "No truck beats it" for a truck that was never compared, and the threshold as a cause for a booked truck. It now follows the console's rules. `CommandsIT` shows both.
