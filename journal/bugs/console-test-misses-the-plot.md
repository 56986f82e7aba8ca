# A console test missed a truck on the plot

**Found by** two full CI runs on an overloaded machine (K82). Chromium's `links the selection of the map, the plot and the table` clicked a truck on the plot for 90 s without seeing its tooltip.

**Reproduction.** Five busy loops on the browser's one CPU gave no miss in 60 runs. Pausing the browser's processes and the gateway at random gave two failures in 14 runs, with two causes in the product.

1. **The hit test mixed a new column with the old range.** Choosing an axis changed its column at once, but its range only at the next animation frame. Chromium handles clicks while its compositor sends no frames.
   One run missed 25 times in a row. With only the GPU process paused for 12 s, the test's old loop missed 126 times, and hit as soon as that process resumed. The loop with separate moves waits for a frame, and missed once.
2. **The banner moved the page by 36 pixels.** It appears when the answer is 2 s old, which the page checks at each `pointermove`, so it can appear between a move and its click. One run missed the truck on the map, and waited 90 s for its selection.
   A user's click could hit another card or hold in the same way.

The first has the symptom of the CI runs. Their logs do not show whether frames had stopped for that long, so this is the likely cause and not a proven one.

**Fix.** A change of an axis draws the plot at once. The banner lies over the bottom of the page, and moves nothing.

**Cost.** The banner covers the page's last lines until they are scrolled, and its text cannot be selected.

These earlier guesses did not reproduce it:

| guess | trial |
| --- | --- |
| The stale banner moves the plot | The test reads the bounds again in each attempt, and still failed a second time. |
| A slow renderer | It passes with the CPU throttled up to 15 times. |
| A first click that misses, or a selection that changes the layout | It passes after each. |
| The map hides the shared tooltip after a lost `pointerleave` | It passes with such an event injected. |
| Chromium drops a move to the same position | Its events show that it does not. |

**Tests.** "finds a truck on a new axis of the plot before the next animation frame" and "moves no control when the banner appears". Both failed before the fix.
