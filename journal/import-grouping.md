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

## Shortening the read

Reading was the only part of a CSV import that does not overlap sending: 7.5 s of 18.5 s for 500,000 trucks (237 MB). A
profile gave a third of it to the CSV library's splitting, 14% to `Instant.parse` and its pattern, 9% to the sort, and 5%
to a stream over each id's code points.

Splitting one batch ahead on another thread, parsing the export's time form by hand and skipping that stream took the
read from 7.2, 6.9 and 7.2 s to 5.8, 5.2 and 5.3 s (alternating runs, 3 cores of a shared machine with a load average near
30). The three changes were not timed separately. The whole import then took 16.8 s against 15.0 s for JSON Lines, from
18.5 s against 12.8 s; those are single runs at a load average of 50 to 65, whose noise is as large as the gain. The
nodes spend about 150 µs of CPU time per new truck, three times as much as the importer.

The sort by time is no longer needed to create a truck before its partial updates. It stays, so that the feed and the
summary do not depend on how a file is sorted.

## Columns

| option | result |
| --- | --- |
| Refuse every unknown column (before) | Its message advised `--ignore-columns`. For `id,deviceId,fixTime,…`, following that advice moved the truck whose id was the row number. |
| Ignore every unknown column | Loses `ratng` silently, and without `fixTime` a track becomes one cloud. |
| Refuse a column that resembles a field which no other column supplies; refuse `id` beside a device column, even an ignored one | Chosen. |

Repeated fixes add their weights. Dropping the repeats would change the probabilities of a cloud that lists one point
twice, and so break the round trip of a CSV export.

Of 190 respelled variants of four files, one kind named another truck without a message: the id `17.0` for `17`. It is
now refused. Title and total rows parse as updates, and are left to the gateway's checks.
