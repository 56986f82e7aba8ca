# The console overwrote a load, and removed two items on a double click

**Found by** an independent tester of 0.7.0, a model (F38 and F39).

**How it showed.** Typing the next pickup before Add load, a double click on the map, and Back all changed the previous load. A double click on Release or on × acted on two items.

**Cause.** Every change of the form was copied to the selected load. A removal moves the next item's button under the pointer.

**Fix.** The copying is deleted: only Save changes a load's query. A card is highlighted, and names a hold, only while the form has its query.
The board and the hold buttons ignore the second click of a double click, wherever the first one was (`view/double-click.js`). That also covers Confirm, Accept price, Dismiss and Add load.

**Cost.** An edit of a load takes one more click, and another tab's form no longer follows it. Removing several cards at one position needs half a second between the clicks.

**Tests.** "changes no load by the form, the map, Back or Add load", "removes one load on a double click" and "releases one hold on a double click". All fail on 0.7.0.
