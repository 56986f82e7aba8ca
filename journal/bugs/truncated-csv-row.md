# N59: a CSV that ended inside its last row was stored

Found by an independent tester, a model. A longitude of -87.63 was stored as -8, with exit code 0.

## Cause

Rows may omit empty last cells, and files may lack a final line ending, so the reader accepted both together.

## Fix

`TruncationDetector` refuses a last row without a line ending if it has fewer cells than the header and all earlier rows, or ends in a coordinate with fewer decimals than at least three earlier ones. The preceding update is skipped too if the row may be one of its fixes.

Refusing every file without a final line ending was rejected: RFC 4180 allows it, and many programs write it. A cut inside a last cell that still looks complete gives the bytes of a valid file, so no reader can detect it. In an export the last cell holds no value of the truck.

Another tester, a model, cut a file after its last separator. The row lost its time, and replaced a newer position. An empty last time or weight now counts if all rows above have one, and so does a final decimal point.
The first version counted an empty last cell of any column, and a further tester showed that it refused valid files. Other empty cells leave the stored value, so they store nothing wrong.

## Cost

A complete file with such a last row needs a line ending.

## Tests

`DamagedFileTest.exportThatEndsInsideARowStoresNoPartOfItsTruck` and `refusesALastCoordinateThatIsShorterThanAllOthers`.
