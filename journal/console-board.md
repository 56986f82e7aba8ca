# The console as a board

## Problem

The console showed one query. A dispatcher has several loads, must notice when the best truck of one changes, and books trucks.

## Decisions

| question | chosen | rejected |
| --- | --- | --- |
| Where loads are kept | Local storage, shared by the tabs | The URL: a link would replace the recipient's board. The server: it has no users' state. |
| Which load the form edits | The one in `history.state`, which survives a reload and Back | A name in the link: opening a colleague's link would overwrite a load of that name, or show another query than the link's. |
| What a card subscribes to | A window of 3, on the page's one connection | The whole answer: 66 KB/s per load with 3,500 trucks. |
| What the map shows | The form's own query. A new load has the best 20, and **Show all** gives the whole answer. A link without `limit` has the whole answer, as before. | Always the whole answer, for the same reason. |
| What "changed" means | The best truck differs from the last one that the user acknowledged, which is stored | A mark on each event: it would miss changes while the page is closed, and stay after the old truck has returned. |
| Where holds are kept | A list of their own, written before each request | On the load: removing it, or a reload during the request, would lose the only id that can release the truck. |

The hold's `max_price_per_mile` is the price on the button, so a repricing that the dispatcher has not seen refuses it.

## Limits

A link that is cut inside a number or between two parameters is still valid, and the form shows what it says. Only a missing coordinate and a name without `=` can be detected.
The list of holds does not learn that an admin has released one.

Release 0.8.0 removed both limits, and the form no longer edits a load by itself: see `bugs/console-accepts-a-truncated-link.md`, `bugs/console-misses-a-release.md` and `bugs/console-overwrites-and-removes-loads.md`.
