# Columns that change the meaning of other columns

## Problem

B3: `87.61,W` was stored in Asia, and a row that its tracker marked as invalid replaced a good position, both with exit code 0. The importer
ignored every unknown column whose name did not resemble a missing field. The kind is larger than the two cases: a currency, a unit, a rating
scale, minutes beside hours or degrees, a datum, a time zone that contradicts `--time-zone`, or a status that says the truck is booked.

## Options

| option | result |
| --- | --- |
| Refuse every unknown column until it is named | Closes the kind completely. It also refuses nearly every real file, which has a driver, a speed or notes, and that the manual of 0.6.0 promises to import. Users would learn to pass the whole list unread. Not built. |
| Refuse by name | A `currency` column that says USD in every row, or a `status` of `driving`, would be refused for nothing. Not built. |
| Apply any `S` or `W` beside a coordinate | A heading has the same values, and would move European trucks into the Atlantic. Not built. |
| **Read the unambiguous ones, and refuse a row by name and value** | Chosen. |

Hemispheres and validity are now columns, under names that mean nothing else, or through `--columns`. `QualifierDetector` has one table of
the other names, each with the values that confirm or contradict the usual meaning. A contradicting cell makes its row a bad row, which
`--ignore-columns` overrides. A compass point within two cells of an unsigned coordinate is refused under any name, which covers files without a header.

## Limit

The table is English and finite. A column `Währung` is still ignored and listed. No rule short of the first option closes that.

## Variants of a tracker's file

Of 71 resaved forms of a file with these columns, 55 gave the same updates, 12 were refused with their cause, and 2 were changed on purpose. Two were read silently:
a row of totals became the truck `Total`, and a Markdown fence became an update without fields. A row without a time whose id is such a label is now a bad row.
