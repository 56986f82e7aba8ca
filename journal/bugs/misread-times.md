# N64: times were misread

Found by an independent tester, a model. `MST` in July was an hour off, `202607011200` became 1976, and seconds in `observed_at_ms` became 1970 and lost silently.

## Cause

The JDK parses a zone name as a region with daylight saving. Every number of 12 digits counted as milliseconds. The API accepted any time from 0.

## Fix

`ZoneNames` gives a standard or daylight name its fixed offset, and refuses `IST` and `BST`. A time of 12 digits needs `--time-format`. The gateway refuses an `observed_at_ms` of 10 digits, unless the update has `field_times_ms`.

## Cost

Epoch milliseconds before September 2001 are refused in `observed_at`.

## Tests

`DamagedFileTest.zoneNameHasItsOwnOffsetAllYear` and `refusesCompactDatesAndRoundedIds`, and the tests of `UpdateValidator`.

## Dates in the column of milliseconds

Another tester, a model, showed that `202607011200` under `observed_at_ms` was still read as 1976. The API accepts any time there, so CSV refuses only numbers in the form of a compact date or of a spreadsheet's serial date.
`DamagedFileTest.refusesADateInTheColumnOfMilliseconds` shows it.
