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
