# N66: two stray quotes dropped the rows between them

Found by an independent tester, a model. Ditto marks in an ignored column hid two trucks, with exit code 0.

## Cause

The text between the quotes is one valid CSV cell.

## Fix

If at least two lines of a multi-line row are valid rows without the quotes, the import stops and names the line. Multi-line notes still import.

The first version refused an export of the fuzz test, whose ids hold line breaks and separators. Outside ignored columns only lines of the full width count now.

An independent tester, a model, showed that a two-line address before two numbers was refused too. Shorter lines now count only if both quotes are in the same column.

## Cost

None for rows on one line, beyond a scan for line breaks.

## Tests

`DamagedFileTest.refusesStrayQuotesThatEncloseRows`.
