# N61: rows below a second header went into the wrong fields

Found by an independent tester, a model. Two concatenated files with different column orders swapped price and rating.

## Cause

Only an exact repetition counted as a header. Another one was a bad row, and the first header stayed in force.

## Fix

A row that names two known columns and holds no number is the header of the rows below it.

An independent tester, a model, showed that this dropped the valid row `T2,Truck,Expired,no`, and missed `truck_id,driver_rating`. The rule now also asks whether the id cell is a column name, and whether the row is valid data.

Another tester, a model, joined a file without a final line ending to the next header. That row failed, and the rows below it were read under the first header. So were those below a header with a numeric name or another separator.
A failed row now stops the import if a column name is what made it fail, and a second cell is or resembles one. A row whose id cell has a digit is no header.

That stopped the import at the bad row `T2,expired,Truck`. A row of the header's width is now reported by its line if its id is numbered like the preceding one, or has a digit while a numeric column has a number.
Without either, as in `2024,expired,Truck`, it can be a header, and still stops the import.

## Cost

None measured. Rows with a number leave the check at that cell.

## Tests

`DamagedFileTest.readsRowsUnderTheHeaderAboveThem` and `rowsBelowAPossibleHeaderAreNeverReadUnderTheWrongColumns`, and `ColumnNameCellTest`.
