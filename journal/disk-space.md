# Disk space of the log and the feed

## Problem

At 1,000,000 updates/s the log wrote 340 MB/s over all replicas, and the feed's 11 minutes would take 250 GB. Nothing bounded the feed, and a full disk stops its replicas.
A fix took 16 bytes in both, which is 88 for the mean of 5.5 fixes.

## Options

| option | verdict |
| --- | --- |
| LZ4 or Zstandard per block | Not tried. A restart compares replayed blocks with stored ones byte for byte, which a new version of the library would break. |
| Store only the changed fields in the feed | Not tried. A change is the whole truck, so a reader would need the earlier state. |
| A feed on fewer replicas | Loses acknowledged changes with one disk. |
| Varints per fix | The same size by calculation, but every replica would decode an entry twice: to check it and to apply it. |
| **Offsets from the first fix and weights in thousandths, with one width per truck** (`PackedFixes`) | Chosen. The check is one comparison of lengths. Other weights keep their 8 bytes, so nothing is rounded. |

Pages are limited by the unpacked length, which each block stores. A page of 1 MiB of packed trucks with 32 nearby fixes would otherwise have become a message of about 8 MB.

The quota is half of the file system's *size*. A quota by free space would let another program's file shorten the retention.

## Result

`anticorrelated`, from `skyline_raft_log_bytes` and the size of one node's feed directory. The log's earlier figure is that of `realtime`, in [run D](where-the-time-goes.md).

| bytes per update and replica | before | after |
| --- | --- | --- |
| log | 135 (340 MB/s at 836,000 updates/s) | 66 |
| feed | 124 | 77 |

The two workloads differ: a fifth of the updates of `anticorrelated` have no fixes. So the log's gain on one workload is about 40%, by calculation, and not 51%.
Unpacking took 2% of the Raft threads at 103,000 updates/s, and packing 19% of the feed writers' 0.07 cores.
