# N66: two stray quotes dropped the rows between them

Found by an independent tester, a model. Ditto marks in an ignored column hid two trucks, with exit code 0.

## Cause

The text between the quotes is one valid CSV cell.

## Fix

If at least two lines of a multi-line row are valid rows without the quotes, the import stops and names the line. Multi-line notes still import.

The first version refused an export of the fuzz test, whose ids hold line breaks and separators. Outside ignored columns only lines of the full width count now.

An independent tester, a model, showed that a two-line address before two numbers was refused too. Shorter lines now count only if both quotes are in the same column.

A third tester, a model, broke both directions: `"123 Main St⏎Chicago, IL, 60601"` in the third column was refused, and a stray quote before a comma merged two rows. Counting valid lines was the wrong evidence, since any text is a valid id or equipment.
Now two valid lines must have the header's width, or one must take a number, a time or a flag from between the quotes. A line that is too wide is read with its excess in the quoted column. A further tester showed that `"Via Roma, 12⏎Milano, 20121"` before a price was still refused. So a line whose quoted separators were all followed by a space counted as text, unless the header was written that way too.

That rule brought the bug back in 0.4.0, as a model tester showed: one such line was enough, so `"Big Red, day cab` hid the row below it, and the header says nothing about the padding of rows. Now the whole row is judged. It is text only if
white space follows every separator in its multi-line cells, and fewer than half of those between its cells. The parser trims cells, so `CsvRows` keeps the unparsed text of such rows.
A further model tester hid a padded row below an unpadded one, so text may also give no line more than one value. One padded value in a short line is no evidence, as in `"Dock 4, 12`.

An enclosed row that was itself invalid stayed text up to 0.5.0. So it was dropped with exit code 0, and if it was the first, its truck took the values of the next row. Now two lines suffice, valid or not, if each has the header's width and
a number in a column of numbers, times or flags, and one such number is between the quotes. The first version let one such line count as a valid one. A model tester showed that this refused `"123 Main St⏎Chicago,IL,60601"`
in a middle column, where the row's own numbers follow. Such lines are no evidence in a cell that is padded like prose, because `"Size⏎48, 102, 110, inches"` must still import.

## What no rule can decide

`A,2,"call⏎B, 3, 53"` and `A,2,"Call first⏎Doors 3, 4, 5"` have the same form. One is a damaged file and one a note, so every rule is wrong for one of them. With one value the importer reads the note,
and `strayQuotesAroundTheOnlyPaddedRowAreRefused` is expected to fail. With more it refuses, also a valid `"Next stop:⏎Yard, 41.9, -87.6, gate 2"`, as a model tester showed.
An invalid row without such a number, `B,unknown,53"`, has the form of `Chicago,IL,60601"`, which imports correctly today. It stays text, and `strayQuotesAroundAnInvalidRowWithoutANumberAreRefused` is expected to fail.
`"PO 12,345⏎Weight 42,000"` in that column stays ambiguous, and is refused.

## Cost

A scan for line breaks, and one copy of each character into a buffer of one batch. In a padded file, a two-line address that also reads as two rows is refused. So is a note whose lines have the header's width, the file's padding and a number in a numeric column.
Of a model tester's 27,187 valid files with many commas in their notes, 1,883 are newly refused: 1,862 with 3 to 5 columns, 21 with 7 and none with 9. The message names the line and the remedy.

## Tests

`DamagedFileTest.refusesStrayQuotesThatEncloseRows`, `strayQuotesAreRefusedForEveryColumnTextAndPadding`, `strayQuotesAroundAnInvalidRowAreRefused` and `paddingIsJudgedPerRowInALargeFile`.
