# Rolling upgrades

## Problem

Nodes refused any peer whose protocol or formats differed, and every release had changed one of them. So each needed a stop of the whole cluster, and the only way back was a copy of all disks.

## Decisions

They were made by reasoning. 0.7.0 supports one version, so the test has a next version that differs only in its number.

| question | choice | rejected |
| --- | --- | --- |
| How many numbers | One for the protocol and all formats | Three ranges allow combinations that nobody tests. |
| When two nodes may talk | Each supports the other's active version. | Overlapping ranges alone. A build for 8 to 9 would join a cluster in 7 whose nodes support 8, write in 8, and end the way back without a word. |
| The format of an entry | The higher of the leader's view and its log's last entry | The view alone. A new leader with an older view would write 7 after 8. |
| Who finalizes | The operator | Control, once all nodes are new. Nobody could then try a release and go back. |
| A member that is down | Blocks the finalizing | Its last reported release, since it may return with another. |
| The next version in tests | The simulation injects a range per process, and `bench/upgrade/run` builds a patched copy. | A switch in the product, which would let a user finalize a version that no release reads. |

## What the tests do not show

No message or row differs between 7 and the test's 8. They show that the new build writes only 7 until it is finalized, because the old build stops at an 8, and that the old one is refused afterwards.
The first release that changes a message must follow [the rules](../docs/dev/versions.md), and test against the real 0.7.0.
