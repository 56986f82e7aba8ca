# A line break in a CSV cell needs an option

## Problem

Two stray quotes, such as ditto marks or inch signs, turn the rows between them into the text of one cell. The file is well-formed, and
the import reported success without those trucks. Four releases tried to tell such rows from a real two-line address (N66): by the width
of the enclosed lines, by whether they parse, and by the spaces after their separators. Each rule fixed one file and broke another, and one
of them stored a truck at the next truck's position. Two cases remained as expected failures, with the same bytes as a valid note:

    truck_id,price,notes
    A,2,"call
    B, 3, 53"

## Options

| option | silent losses | valid files refused | code |
| --- | --- | --- | --- |
| Read RFC 4180 literally | Every pair of stray quotes | None | 0 lines |
| Guess (0.6.0) | An invalid row without a number, or the only padded row | Some addresses, without a way to import them | 150 lines, and a copy of the source text of each batch |
| Refuse only line breaks in columns that are read | Most: stray quotes are in notes | Ids with a line break | 5 lines |
| **Refuse every line break, unless `--multiline-cells` is given** | **None by default** | Files with multi-line cells, until the option is passed | 10 lines |

The last one was chosen, because only the user knows which reading is meant. The message names the line, both causes and both remedies.
All 14 listed files, the 256 generated paddings and both former expected failures are refused, and the 17 valid files import with the option.

## What else turned up

The header is read line by line, to find its separator. A wrapped name in a spreadsheet's header (`site,"driver⏎name",truck_id,…`) made its
second line a header whose columns were shifted by one. The header now follows the same rule as the rows.

A CSV export of a truck whose id has a line break needs the option too. Recognizing our own exports would be another guess, since they can be edited.
