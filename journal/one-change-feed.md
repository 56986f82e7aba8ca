# One change feed

## The problem

A warehouse had to poll 40 feeds, had no long poll and no time of a change, and had to compare versions because a truck's changes arrive out of order across a handoff. The retention was fixed at 10 minutes.

## How a page ends at a closed cut

| Option | Why not |
| --- | --- |
| Capture the current closed cut, and return everything up to it | The page has no bound. A consumer that is 10 minutes behind would get 36 million changes. |
| Sort by `committed_at_ms` | Clocks may differ by 1 s, and a handoff takes milliseconds. With the dependency check removed, the test with clocks 0.8 s apart fails in its first seed. |
| A sequencer that logs closed cuts | A new group on the write path, for a reader's benefit |
| Store each entry's new dependencies in its feed block (chosen) | It costs 10 bytes per block, and 10 per dependency. Any gateway can then end a page at any entry. |

The file names keep their version. A block says by a sign bit whether it has the new header, and entries of earlier formats still write the old bytes. That matters, because a restart compares the replayed blocks with the
stored ones, and takes a difference for a lost history.

The poll asks the leaders for their sequences every 50 ms, with the shared rounds of the freshness probes. A push from the leaders would save about 25 ms, and need a stream per gateway and leader.
A waiting poll must not hold a slot of the page queue, which has 16 to 64: a read that finds only entries without changes gives its slot back at once.

## A long retention

The index had 12 bytes per log entry. At 20 entries a second in each of 40 partitions, that is 830 MB a day, so a setting alone would have ended nodes. It now has one entry per 16 KiB of blocks, and a read verifies and skips the blocks before its cursor.
Files are rotated every tenth of the retention, so their number does not grow with it at a low load. No retention above 20 minutes has been run.

## Figures

Three local nodes, 12 partitions, and a Python consumer over HTTP, all on 4 shared vCPUs (AMD EPYC). Three runs.

| | |
| --- | --- |
| From an update's acknowledgement to the end of a waiting poll, 30 times per run | median 20, 22 and 29 ms; maximum 57, 55 and 105 ms |
| A backlog of 200,000 changes from a restore, through a gateway that had served none | 8.6, 7.0 and 9.9 s, in 26 pages |
| A copy through three kills with SIGKILL, 229,662 changes and 48,503 changes of partition (one run) | Equal to the export, with every truck's versions in order |
| A backlog of 500,000 changes in 40 partitions, with the Java client, three reads in a row | 5.7, 4.0 and 3.6 s, in 58 pages |
| One of those pages over HTTP with curl (4.6 MB), six times | 0.25 to 0.46 s |

So one Java consumer catches up at 88,000 to 139,000 changes a second, and one over HTTP at about 30,000, which is below the full load. Neither was profiled.
The JSON of a change is written by reflection, and the entries of a restore are larger than a partition's share of a page, so some are read twice.
