# N60: a row with one cell too many was stored shifted

Found by an independent tester, a model. An unquoted `12,045` moved the latitude into the longitude.

## Cause

Only a surplus cell with text was an error, and here the surplus cell was empty.

## Fix

For a row that is wider than the header, `CsvAmbiguities` joins neighbouring cells that may be one value. If that gives another valid update, the row is refused.

Refusing every wider row was rejected, because files whose rows end with a separator import correctly. The first version also joined an equipment with a following integer, and refused `van,2,`.

## Cost

Wider rows are parsed at least twice. A few rows with a trailing separator and integer coordinates are ambiguous, and now refused.

## Tests

`DamagedFileTest.refusesShiftedCellsThatEndInAnEmptyCell`.
