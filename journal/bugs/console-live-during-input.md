# The console showed Live on a frozen answer while a key was held

Found by an independent tester, a model. While arrow keys panned 50,000 trucks in Chromium, the page applied no frame for 15 s, and said Live.

**Cause.** Only the worker judged the answer's age. Chromium ran input and animation frames ahead of the worker's messages, so the page got neither frames nor the change of state. A message's time in the queue was missing from its age too.

**Fix.** The page itself compares the age with 2 s, also on each repeated input event, and a message carries the time at which it was posted. The answer still freezes during such input, and is dimmed as stale.

**Cost.** A few comparisons per input event.

**Test.** "is stale while the worker's messages wait for the page" in `console.test.js`. It holds the messages back itself, because the starvation depends on the machine.
