# A console test misses a truck on the plot

**Symptom.** In two full CI runs on an overloaded machine, Chromium's `links the selection of the map, the plot and the table` clicked a truck on the plot for 90 s without seeing its tooltip.

**The cause is not known.** These guesses did not reproduce it:

| guess | trial |
| --- | --- |
| The stale banner moves the plot | The test reads the bounds again in each attempt, and still failed a second time. |
| A slow renderer | It passes with the CPU throttled up to 15 times. |
| A first click that misses, or a selection that changes the layout | It passes after each. |
| The map hides the shared tooltip after a lost `pointerleave` | It passes with such an event injected. |
| Chromium drops a move to the same position | Its events show that it does not. |

The test now sends its moves and its click as separate events, and reports the tooltip and the selection separately, so that the next failure tells a missed truck from a hidden tooltip.
