# The size and the layout of the server

**Problem.** The server had 50,930 lines in 0.6.0. The plan for 0.7.0 replaced several mechanisms by simpler ones, and the target was to end below 52,000 lines without the new features.
It had 63,800 with them. The guess was that the replaced mechanisms had left dead code behind.

**The target is missed by about 5,300 to 6,600 lines, and the guess was wrong.**

## Count

[count-lines.py](size-of-the-server/count-lines.py) counts all lines of `server/src/main/java`. It assigns commits to features by their subjects, and measures each feature in two ways.
*Net* is the lines that its commits added minus those that they deleted. That is too low where a feature replaced an older one, as backups did. *Blamed* is the lines that those commits last changed, which is too high by the old lines that they edited.

| feature | net | blamed |
| --- | --- | --- |
| holds | 966 | 966 |
| windows | 234 | 232 |
| filters | 1,002 | 1,208 |
| JWT and scopes | 1,413 | 1,859 |
| backup and restore | 891 | 1,091 |
| one feed | 510 | 557 |
| upgrades | 230 | 280 |
| added partitions | 780 | 1,071 |
| all features | 6,026 | 7,264 |
| the server at 078991d7 | 64,580 | 64,580 |
| **the server without them** | **58,554** | **57,316** |

Without blank lines, comments and imports, the server grew from 35,380 to 44,685 lines.

The rest of the growth is mechanisms that are no feature in that list, in net lines of their commits:

| change | added | deleted by its counterpart |
| --- | --- | --- |
| Epochs, lanes, second evaluators and shadows, with their placement by CPU time | over 3,200 | 1,629 for the zone log, standbys and the heap reserve |
| `init` and `recover` | 1,379 | Already subtracted: the peers file, the founders' survey and forced recovery |
| The frozen rules of formats 1 to 6 | 682 | None. Stored data must still open. |
| End-to-end metrics, the orderly stop, OpenAPI and compact frames | 1,314 | None |
| One write window, and its later limits per partition | 271 | 448 for the three controllers |

The plan had estimated that explicit founding, restores and recovery would remove 2,000 lines, and second evaluators another 1,000. Both added lines instead.

## The search for dead code

| method | result |
| --- | --- |
| Reachability in the class files, from the `main` methods and the overrides of library methods | No unreachable class. Apart from unused accessors of records, 24 methods and constructors that only tests or the replication benchmark reach. |
| Reads and writes of each field of the peer protocol, from the constant pools | 6 fields that are never read or never written. 3 belong to stored formats, and 3 are cases of a `oneof`. |
| Constants, settings and record components by their names | None unused in the server |
| Metrics that no page, alert or script names | 5, which are diagnostics. They are documented now. |
| Repeated runs of four or more lines | 16 pairs with equal text. Those that I read are constructors, delegating methods, and the builders of MicroRaft's message types. I merged none. |
| The names of standbys, the zone log, the heap reserve and forced recovery | One class name, and some comments and messages |

Four of the constructors are deleted, and so is the engine benchmark's `--warm-followers`, a prototype that streaming from every replica has replaced. The other members let a test observe state or omit an argument, and deleting them would only move their lines into the tests.

Three things that look like dead code stay:

- **The header `skyline-accept-blocks`.** A packed client that follows the manual of 0.6.0 need not send it, and could not decode blocks.
- **`OpenQuery.accepts_blocks`.** Every gateway sets it. It stays because the zone simulations' gateways read only deltas without blocks.
- **The version header of nodes before 0.7.0.** It gives a half-upgraded cluster a clear error.

So the server can only get smaller by giving up a mechanism. The largest are control's planner (5,300 lines), the gateway's standing queries (5,800) and the migration of old formats (1,300).

## Layout

Control, the gateway and the coordinator each had 30 to 45 classes in one package, and the gateway's router was filed under the partitions. They are now divided by job, and every package has a `package-info.java`.
The move cost 193 members that had to become public, which is the price of Java's flat package visibility, and about 200 lines of imports and package descriptions.

"Epoch" had three meanings. It is now only the unit of cuts: a truck has an *ownership number*, and a control leader's versions are a *leadership*. Older entries of this journal use the old word for all three.
"Filter" still means both a query's selection by tags or carriers and a zone's feedback, and "window" both a ranked part of an answer and a limit on work in flight. The code calls the first kind of filter a *selector*.

The command line still compiles against the benchmark, because `skyline bench` is one of its commands.
