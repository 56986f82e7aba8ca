# The console booked a price that the user had not seen

**Found by** an independent tester of 0.7.0, a model (F37, F40 and F41).

**How it showed.** Pressed at $1.40, a truck was held at $1.85, and above the form's maximum. Confirm said "Booked." for a truck that was removed, unavailable or repriced during the hold.
A hold with an unknown outcome could not be repeated, refusals showed API names, and a second failed hold was hidden.

**Cause.** The button's offer followed each update. The cluster checks a truck only when a hold begins, and the page never read it again. The list had a fixed height.

**Fix.** The offer never rises by itself. A rise disables the button until the user accepts it, and so does a price above the maximum or an invalid form. The click checks the state again, because it may itself have applied the maximum.
Confirm reads the truck first, and stops on the same conditions, with the maximum that is stored with the hold. The list follows each truck, offers Retry, gives causes in plain words, and grows with its holds. Five cards fit 1,280 pixels.

| Rejected | Why |
| --- | --- |
| Keep the price of `pointerdown` | A rise just before the press is as unseen, and the keyboard has no such event. |
| Disable the button for a second after a rise | It depends on the user looking in that second. |

**Cost.** Confirm takes two round trips instead of one. Many bookings push the map down.

**Limit.** The read and the confirmation are not atomic. A change between them is shown beside "Booked." at the next poll.

**Tests.** `console-tests/browser/holds.test.js`. Each of its tests fails on 0.7.0.
