# N67: one refused time skipped every row of its truck

Found by an independent tester, a model. A tracker's row with the time 0 dropped the whole track.

## Cause

A row with any refused time counted as a possible fix of every update of its truck.

## Fix

A time of 0 or below, a zero date and a time in a clock change are complete, and skip only their row. An illegible time still skips the truck, because its row may be a fix of any update. The message says which of the two happened.

## Cost

None.

## Tests

`DamagedFileTest.placeholderTimeSkipsOnlyItsRow`.
