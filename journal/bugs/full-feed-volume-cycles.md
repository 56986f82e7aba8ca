# Replicas moved to a node with a full feed volume and back

**Found by** an independent tester, a model.

**How it showed.** With four nodes, `feed/` of one on a full tmpfs and `replacement_delay_seconds` 10, control gave that node a replica every 17 s, which failed within 2 s. No update failed.

**Cause.** The deletion of the failed replica frees its feed files, so the [4 KiB probe](unwritable-feed-silences-node.md) succeeds even on a volume that was full.

**Fix.** `StorageRetryBackoff` delays the probe if a failed replica is deleted within 30 minutes of the last retry: by 30 s, doubling up to 8 minutes. A first failure has no delay. `status` names the delay.
On real processes, 110 s of a full volume had 7 assignments before and 2 after, with delays of 0, 30 and 60 s. Once the volume was freed, the node got a replica again, and no update or change was missing.

**Not chosen.** A probe as large as the deleted files covers only this cause, and can exclude a node with a small healthy volume for good. It was not built.

**Cost.** The retries become rare, but do not end: a volume that stays full gets a replica 8 minutes after each move away. After repeated failures, a repaired node stays unready and is no spare for up to 8 minutes, unless it is restarted.
With a `replacement_delay_seconds` of 30 minutes or more, there is no backoff.

**Test.** The fourth case of `UnopenedFeedTest` fails without the fix. `StorageRetryBackoffTest` covers the limit and the reset.
