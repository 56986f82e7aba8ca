# A restore is not a merge

## The problem

Until 0.6.0 the backup was the JSON Lines export, and `import` merged it into any cluster by the times of its fields. That needs to know whether a line is older than a live row.
Four releases added fences, import masks, marks of wrong times, `upper_bound`, `must_be_newest` and `--old-export`, and four losses stayed open: a row that had been forgotten, and three cases of
wrong clocks in which two different histories give the same bytes. B1 added that `export -o backup.jsonl.gz` wrote CSV, that a truncated file was applied before `import` failed, and that an empty file was a valid backup.
B2 added that a restore restarted the position TTL.

## Decisions

**How rows reach their partitions.**

| Option | For | Against |
| --- | --- | --- |
| The ordinary router, with a marked update (chosen) | The directory, grants, memory limits, sessions and failover exist and are tested. `--only-missing` is the same path. | Two commits per row: a registration, then the row |
| A bulk entry for the row's directory partition | One commit | Every truck then needs a handoff, at 500 a second per partition |
| A bulk entry for the region, and one for the directory | No round trip between the two | A second way to create a truck, beside the grant's invariant |

Only the first was built, because it met the minute.

**The file.** Length-delimited protobuf would parse faster. JSON Lines won because `backup.jsonl` must not hold another format, because an operator can `grep` it, and because the gateway's JSON reader and writer are generic, so holds
entered the file with no change to the command. Parsing runs on 8 threads.

**One pass and a spool,** not two passes over the file. Two passes cannot read a pipe, parse twice, and send what was not verified if the file changes in between.

**A count in the export.** With the white space gone, a truncated JSON Lines export of 0.7.0 cannot be told from a whole one. A count as a real field of the first line would close that, but makes two exports of one fleet differ by their first truck, and needs
a field in `Update` that means nothing in a request. So an export is no backup, `export` says that on every run, and `restore` notes it.

**What "serves nothing" means.** The first idea was to let locked partitions confirm no sequence, like partitions without a leader. That makes every answer stale for free, but also makes the nodes unready: `cluster start` then fails after an interrupted restore,
and a load balancer cuts the restore off. So confirmations carry a flag, probes fail with the cause, and readiness ignores that failure. A probe stays valid for 1.85 s, so `begin` waits 2 s; otherwise a standing query shows the first rows as fresh.

**A cluster with only removed trucks is refused,** although it "has no trucks". Accepting it would let an old backup undo those removals.

**Versions.** A restored row keeps its version, so a restored cluster equals its backup. The next change jumps to the time in microseconds, because the old cluster may have used the next numbers after the backup.

## Wrong guesses

- "Each partition checks that it is empty" is not enough. A truck can leave a partition that is not yet locked for one that is, and both then look empty at their own moment. `LOCK` also refuses after a handoff since the empty cut.
- "Some partition has finished, so the count matched" is wrong for a second restore of the same file into a cluster whose rows were all freed. Partition 0 now takes each step first, and only its state counts.
- Unlocking as soon as a cut shows rows beside an unlocked partition would abort a concurrent attempt, since partitions are captured at different times. A second cut decides.
- `--only-missing` first added only values to an incomplete row, as the specification says. An independent test showed that one position which arrives before the command then loses the backup's removal and full update, so a partial update brought a removed truck back.
  Both now carry over, with times that drop no stored value.
- `taken_at_ms` was trusted even if no leader had a confirmed clock, when it is only a lower bound. A restore then ended holds early and expired positions. Refusing such a backup would fail just when a node is down, so the summary is marked instead.
- Only rows with a position got the backup's time, so the hold of a removed truck ended late by the time since the backup.
- The first version of the race test drew the writer's delay from 0.01 to 10 ms on a log scale. After another change shifted the seeds, the writer won in all 30. With 0 to 30 ms both sides win, and removing the `UNLOCK` fails the test.

## Figures

2,000,000 trucks of 1, 4 or 7 fixes around 60 cities; three local nodes and 40 partitions on 32 vCPUs (AMD EPYC) beside other builds. One run each, with the JVM's start. The exports before and after were equal.

| Command | File | Time |
| --- | --- | --- |
| `backup` | 955 MB | 7.1 s |
| `backup` to `.gz`, at level 1 | 208 MB | 14.9 s |
| `restore` of that | | 37.7 s, of which about 13 s verify |
| `restore` of an export | 706 MB | 40.0 s, of which about 17 s verify on one thread |
| `restore --only-missing` with nothing missing | | 20.8 s |
| `export` to JSON Lines | 827 MB | 13.6 s |

The load runs at about 100,000 rows a second through one gateway. On 4 vCPUs, 200,000 rows took 3.3 s to save and 13.7 s to restore.

## What remains

- `--only-missing` brings back a truck whose removal left no trace: one that was lost in a forced recovery, or expired before 0.4.0. This entry first said that no system could tell any freed truck from a lost one. That was wrong: 0.6.0 kept the newest time of the removals that 0.5.0 had evicted and refused older lines, and the first upgrade to format 7 dropped that bound with its test. A review found it. The bound is kept again, and now also covers the rows that a retention frees, and travels in backups. `docs/dev/backup.md` has the proof for what remains.
- An unfinished restore can only be repeated with its own file. Giving it up needs a new cluster.
- `import` cannot recognize an export of 0.1.0 or a CSV export, and applies their lines as updates.

## `import` of an export with one time per truck

A reviewer (a model) showed that `import` of a 0.1.0 export can now replace a late price, where 0.6.0 refused the line through `must_be_newest`. In run A the line is from an export, and its price is really older than the stored one.
In run B a user wrote the same bytes as a full update, and the price is newer. The importer and the cluster see the same in both, and B must apply.

| option | cost |
| --- | --- |
| Keep `must_be_newest` | A rule in every partition's log, and a refusal of run B, for the files of two old releases. The design removes it. |
| Send every file of that exact form to `restore` | Refuses run B on every cluster that has trucks, also without a conflict. Taking users' files for exports was a bug before. |
| Apply the update rules, and let the operator choose `restore` (chosen) | Run A needs the right command. The manual and the changelog say so. |
