# The search for a truck's replay

## Problem

The checker must match each change of a truck's feed with an update that was sent. Updates that differ only in their time, or that leave
the truck absent, explain the same change, and a wrong match may fail many changes later. A greedy match with a local search reported 48 correct histories
in 23,676 simulated seeds, and probably one of a real cluster (seed 991101 in [independent-check.md](independent-check.md)). Two of the 48 were rounding ties.

## Options

`TruckCheckTest` generates correct histories of up to 80 updates, with few values, times out of order, unknown outcomes and shared sequences. Of 3,000:

| search | false reports | undecided |
| --- | --- | --- |
| Greedy, then excluding one match at a time while that helps | 1,986 | |
| Backtracking with a budget of 0 backtracks | 0 | 2,506 |
| The same with 100 | 0 | 336 |
| The same with 10,000 | 0 | 0 |

Chosen: backtracking with a budget of 200,000. Reads and acknowledgements are checked at each step instead of at the end, so a state determines its future, and a
failed state is explored once. A breadth-first search over the same states was not built: it would visit all of them for a correct history too.

The search proves that no replay exists, but not which promise is broken. It names the problem that ends the longest valid prefix. In 2 planted losses that prefix
was a wrong one and ended with `exactness` instead of `durability`, so the generated tests accept any safety verdict. `HistoryCheckerTest` still requires exact ones.

## Seed 991101

`bench --workload metro --scale 0.05 --partitions 8 --seed 991101 --fault random` was repeated with this search. The seed fixes the load and the faults but not the
timing, so these runs do not replay the reported history.

| vCPUs of a shared machine | faults | acknowledged updates | answers compared | safety verdicts, `undecided` | other failed verdicts |
| --- | --- | --- | --- | --- | --- |
| 8, saturated; the recorder stalled for 123 s | 3, then a timeout | 899,056 | 908 | none | five that depend on time |
| 8, saturated; it stalled for 605 s | 12, then a timeout | 2,113,598 | 3,098 | none | six that depend on time |
| 24, with [a warm-up that was removed later](silent-failures.md#gaps-between-listings) | 14 | 972,855 | 1,181 | none | `rejoin_freshness` 982 |

The first reported `rejoin_freshness` violations follow `restart-all`. Zones load only at their first query, and the largest took 5.2 s until its first answers in a cold JVM,
where the verdict allows 4 s. Loading them while the port is closed needs a stored list of the zones in use, and was not built.
