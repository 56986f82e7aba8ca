# The independent check of 0.7.0

A model that wrote none of the code listed the promises of this release's new parts, read the code behind each, and tested them on real processes.
The builds were d3420007 to b65e1036. All nodes of several clusters shared 4 vCPUs of an overloaded machine, so nothing here says anything about speed or freshness.
The loads were not seeded. Each scenario ran once unless a table says otherwise.

## Method

Most scenarios ran under one load of at most 2,000 updates a second on 6 partitions: full and partial updates, removals, times up to 20 s late, and positions anywhere in the US, so trucks changed partition all the time.
The driver recorded every result. At the end it repeated only the updates without an acknowledgement, and compared an export with a model of the update rules, truck by truck and field by field.
A lost update can hide behind a later one of its truck, so one update in ten was the only one of a new truck. Wall clocks were shifted with libfaketime.

## Findings

The first, third and fourth were predicted by reading the code, and then reproduced. The runs with random faults found nothing.

| finding | evidence | after the fix |
| --- | --- | --- |
| **Holds ended early, so trucks were booked twice.** A cluster with two voters came back from 70 s of downtime with one wrong clock. Holds began under unconfirmed entries, and the next confirmed restart charged them with the earlier downtime. | 25 and 40 of 40 holds of 90 s were booked again within 20 s. A run in which no new process became leader missed it. | ce29d182: 0 of 40 |
| **`recover` overlooked running nodes that had the only data.** Control ran on a disk from before nodes 3 and 4 were added. The command knew addresses only from `seeds` and the named nodes' views. | Naming them, as `status` advised, waited for "no known address". Leaving them out was not refused: the fleet had 0 of 200 trucks, and both nodes exited. A ported old case showed the first half, and reading predicted the second. | b65e1036: the first is planned, the second is refused, and the old case keeps all 600 trucks |
| **`restore --only-missing` forgot removals.** One position that reached the new cluster first made it drop the backup's removal and full update. | A removed truck returned through partial updates, and an outdated removal removed a live truck. | 2c1372cc: both pass, and so do 4,000 random histories |
| The hold of a removed truck did not count the time since its backup. | It ended 33.9 s late. | a138f501: 2.3 s, like any restored hold, which is given 2 s for clock errors |
| The slower of two concurrent restores said that the cluster served nothing, after the restore had finished. | Exit code 1 with that message | Both exit with 0 |

Others found three bugs that these runs had missed. A short window did not refill when only its answer's size changed (df955ddf), which 2,126 sampled answers under steady updates did not show.
A backup under disputed clocks had too early a time (dfeffd91); the backups here had only one outvoted clock.
`--only-missing` brought back trucks whose tombstones had been freed (028772d8), which the manual had allowed.

Two behaviours are unchanged, and lose nothing:

- An `init` that is concurrent with or repeats a creation can exit with 1 and "already belongs to cluster id", although the cluster was created as intended. That happened in 3 of 9 such runs.
- Any subject with the scope `hold` can release an id in advance, and so block it on that truck for an hour. That matters only if ids are predictable.

## Promises and runs

| promise | what ran | result |
| --- | --- | --- |
| Only `init` creates a cluster, once. It can be interrupted, repeated and concurrent. | Four foundings under writers: three concurrent commands; and the command killed after the first founder had the id, with that founder erased, with all nodes killed, and with a second founder erased | One id each time, 48,260 acknowledged updates, none lost |
| Empty or old disks create and lose nothing. | Two founders without disks, with the third down and up; `init` in both states; the disks mounted again; an old image; an empty disk | Both commands refused, and nothing was acknowledged meanwhile or lost |
| Data of 0.6.0 opens whole. | Clusters of one node, of three, and grown from one, killed under load after over 1,000 handoffs each; three nodes upgraded one at a time; a second kill after each. The cluster of three passed again at b65e1036. | 583,500 acknowledged updates, no wrong row. In the rolling upgrade, 21,836 old changes and their cursors were unchanged. |
| A directory from before the growth does not serve. | That image alone, and beside the grown cluster; the confirmation of a true single node | It refused writes, and then exited. |
| A backup is whole, and has every earlier acknowledgement. | Seven backups under load, three of them with a node killed | Held |
| A damaged file changes nothing. | Empty, only a header, no header, half, no last line, one changed digit, twice concatenated, truncated gzip | All refused, with the cluster still empty |
| A restoring cluster serves nothing, and a restore can be repeated. | 73,015 and 34,270 rows: the command killed, all nodes killed, another file, `--only-missing`, and then two commands at once with writers and a killed node | Updates, holds, queries, exports, the feed and backups got `UNAVAILABLE`. No read got 404, and 41 frames of a partial fleet were stale. The result was exact. |
| Exports restore. | Four JSON Lines exports of 0.6.0, and JSON Lines and CSV of this release | Equal rows |
| After a restore, updates have their earlier effects, and ages, holds and subjects carry over. | 4,000 random histories with 8,000 later updates; a retried numbered update; a position that expired in between | Held, but for the findings |
| `--only-missing` replaces no value, and revives no freed truck. | Two sets of 4,000 random histories. 300 freed trucks, half of them with a new position, after a restart and after a backup and restore | No value changed. All 300 were refused both times, and newer rows were added. |
| A freed row revives no numbered update, and restarts no version. | A retention of 2 s, 40 retries | Held |
| One wrong clock assigns no time, and expires nothing. | Twice: a leader 3 days ahead and behind, 30 s ahead and 4 s behind; a pause with a step; each of two clocks wrong with the third node down; a restart with a wrong clock; three different clocks | All 2,952 assigned times were within 1.5 s of their requests. No time 10 minutes ahead was accepted, and no hold or position ended. |
| Of concurrent holds one succeeds, and no ended id returns. | Ten clients on eight trucks that moved and were removed, through 16 kills, pauses, clock steps and cut peer ports | 1,418 holds, 3,940 refusals, 283 releases in advance and 3,764 attempts with unknown outcomes. No two holds overlapped. |
| An expiry is at most 2 s late. | Holds of 45 s, at rest and through 52 and 11 handoffs | 0.1 to 0.7 s |
| A window is that of the exact answer, with `total_count`. | A separate brute-force oracle on the feed's state at each cut: all orders, offsets, limits, ties, ids outside ASCII, holds, moves, resumes and four kills, with 400 and 1,000 ids | 2,644 answers, of which 446 were resumed and 1,163 moved. None was wrong. |
| The feed lists each change once and in version order, and a copy equals the fleet. | Three consumers, one of them slow, through kills, an empty disk and a wrong clock; further ones across a restore, upgrades and recoveries, and with retentions of seconds | About 82,000 changes for each of the three. None was missing or out of order in any consumer. |
| Each route needs its scope. | 13 tokens on 13 HTTP routes, 11 invalid JWTs, 16 updates of a carrier, holds of other subjects before and after a restore | Held |
| Streams end with their tokens, and only a node's certificate makes a member. | An expiry, a replaced key and a removed hash; three certificates on the peer port | Closed with 4401 within 2 s. The log had no token. |
| `recover` says what may be lost, and leaves each truck once. | Two of three disks emptied; one survivor, with the command and the node killed after the prepare step, and two paused nodes resuming; three of five nodes lost with a whole partition, and then `--only-missing`. The last two ran twice. | The statements were right. The resumed nodes acknowledged nothing, and exited after 1 s. Old cursors were refused, no version repeated, and repeating all updates gave the exact fleet. |

## Earlier bugs

B1, B2, B3, B5, B6 and B9 no longer show. For B4, only the case of an unreadable snapshot ran. For B8, the build names Netty 4.2.22. B7 was not tested.

Of the 99 distinct cases of bugs that earlier releases fixed, 95 pass, each at one of the builds above and not all at the last. The case with 4,096 partitions could not run for lack of CPU time.
Three did not run: open exports with a stopped node, many standing queries, and the backlog of standbys. Eleven of the 95 needed another run. One had shown the finding about `recover`, two still used `export` as the backup, and eight had errors in the ported harness.

The ports run `init` once when a harness first starts a node, `backup` where `export` was the backup, and `recover` where a node was restarted with an option or recovered by itself. Their checks are unchanged, with one exception:
the case of a restored view waits for `recover` instead of a log line.

## Not tested

- A real suspension, in which the monotonic clock stands still. The pauses were SIGSTOP. A majority of wrong clocks.
- A failed sync, and a power loss that drops unsynced writes.
- Data of 0.1.0 to 0.5.0, and removals that 0.6.0 had expired, which takes a day.
- The times of backup and restore at 2,000,000 trucks. A writer that races the first step of a restore. A recovery during a restore, and `recovery.signal` made by hand.
- Windows among dense trucks, and through gRPC or the client libraries. Scopes through gRPC, ES256, `jwks_url` and token providers.
- The retries of holds in the client libraries, the limits on ended ids, and the console.
