# Import: grouping CSV rows into updates

## Problem

CSV has one row per fix, but an update replaces a truck's whole cloud. If the rows of a truck are not adjacent, as after
a sort in a spreadsheet, a streaming reader sends part of a cloud, and the probabilities are silently wrong.

## Options

| option | cost for 2,000,000 trucks (11 million rows, 864 MB) |
| --- | --- |
| Group adjacent rows, and stream | Wrong for sorted files. Detecting the split comes too late: the first part has been applied. Not built. |
| Two passes, the first to find split trucks | Twice the parsing, about 20 s more (estimate), and no standard input. Not built. |
| Hold the file in compact groups, then send | About 1 GB (estimate), and parsing does not overlap sending. Chosen. |

Measured once each, on a 32-core machine with a load average of 60 to 80: CSV took 53 s, of which about 23 s was reading.
The same fleet as JSON Lines, which streams, took 25 s. The export of the imported fleet was equal to the input.

Holding the file also lets a bad row drop its whole update, and lets an unclosed quote import nothing.

## Wrong guesses

- The CSV parser was expected to dominate. About a fifth of the profile was the lenient date formatter, which copies a
  map at each optional section. The form that export writes now takes `Instant.parse`; that gain was not timed alone.
- A point was always read as a decimal point. A weight of `1.500` in a file with decimal commas became 1.5 instead of
  1,500. It is now refused as ambiguous.
- An empty file was accepted as the export of an empty fleet. It is more often what a failed export leaves.
