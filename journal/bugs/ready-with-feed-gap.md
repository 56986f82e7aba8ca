# A node was ready although its feed repair had failed

Found by an independent tester, a model. On peer links of 1.5 Mbit/s, three disks were replaced in turn, each after all nodes were ready. The feed then had 0 of 8,000 recent changes.

## Cause

A page had a fixed timeout of 2 s, so no read succeeded. A source whose read failed counted as unreachable, and readiness does not wait for those.

## Fix

A replica counts as copying while a source that failed is not marked down. The timeout for such a source doubles up to 64 s.

## Cost

A node with a gap is not ready while its link to a running replica that may fill the gap is cut.

## Tests

`FeedRetentionTest.nodeIsReadyOnlyAfterItHasCopiedItsFeedOverASlowLink`.

The fixed timeout also made a deposed leader on such a link discard each snapshot that it had downloaded, because it could not first copy the changes of its unapplied entries.
