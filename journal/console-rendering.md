# Keeping the console smooth with 10,000 rows

## Problem

A move changes every truck's expected distance, so with `include_details` the gateway resends the whole answer: an
estimated 4 MB of JSON for 10,000 trucks with 5 fixes. The first version used canvases and a virtualized table, and
parsed frames on the main thread. It ran at 43 to 60 frames/s in every action except a drag of the pickup, where each
answer blocked the page for 130 to 270 ms.

## Options

`npm run measure`, the two versions alternately, three runs each. Headless Chromium without a GPU, on a 32-core machine
with a load average of 60 to 130 from other work, so the spread is wide.

| Drag of the pickup | Frames/s | p99 interval (ms) | Moves answered in 5 s |
| --- | --- | --- | --- |
| Parse on the main thread | 33, 32, 33 | 167, 167, 133 | 16, 17, 19 |
| Parse in a worker, post flat rows (chosen) | 37, 54, 40 | 117, 50, 133 | 14, 15, 15 |

The worker gains frames and costs about 15% of the move rate, presumably for the extra copy. The second version also
added a color scale, which scans the rows once per draw. The other actions were the same within the noise. The first
run with the worker gave 55 frames/s and a p99 of 33 ms, which the repeated runs showed to be optimistic.

Not built:

- Posting columns in transferable arrays. In a profile of a 5 s drag, deserializing the rows took 0.27 s of the main
  thread, sorting about 0.4 s, and the browser's own work, which includes rasterizing without a GPU, 1.9 s.
- Subscribing without details and computing distances in the page. It would need a second call for each truck's record,
  at a different cut than the answer.

## Moves

A fixed throttle would queue answers on a slow link. The page instead keeps one move in flight, with 100 ms at least
between moves, and sends the next one anyway after 2 s, so that an unreachable zone does not keep the pickup there.

## Wrong guess

Markers were first colored by probability. In the demo's answer nearly every probability is 1, so the map had one
color. The column is now selectable, and defaults to the rating, which the plot's default axes do not show.

## Keeping the explanation current

An explanation was evaluated once, so it said "Qualifies" of a removed truck. Refreshing it when the answer changes misses a truck outside the answer, and a standing explanation
would need its own engine state. The page polls once a second instead, and at once when the answer contradicts it.

That made the call's cost matter. Timing the clients on large inputs showed it as the worst gap: for a weak truck among 60,000 candidates, the zone's thread copied and sorted every rival.

| Medians of 31 calls, load average 25 to 40 | 59,000 rivals | No rival |
| --- | --- | --- |
| Copy all, sort, keep 100 | 137 to 149 ms | 26 to 28 ms |
| A heap of 100, copying only what enters it | 44 to 76 ms | 36 to 55 ms (a younger cluster, under more load) |

Listing every rival, also those that another rival dominates with certainty, would need a scan of all partitions, because a zone never receives most of them. They change no probability, so the API and the page say that they may be missing.

## The form

`<input type="number">` drops the characters that it does not like, so "2,50" became 250 and "87.63 W" became east. The inputs are text now, with one strict parser for the form and the link.
Applying each keystroke was rejected: every prefix of an equipment name would build an index, and count against the gateway's 64 names.

## Firefox

Playwright drives Debian's Firefox through WebDriver BiDi. Version 1.66 fails at `newPage` with `emulation.setMediaFeaturesOverride: unknown command`; 1.58 and 1.61 work. Its
double-click arrives as two single clicks even on an empty page, so that one test dispatches the events itself in Firefox.
