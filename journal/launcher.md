# The launcher: start-up time and builds

## Start-up of a node

A node loads many thousands of classes before it is ready, and a restart after a crash waits for that. The runs use one node with 40
partitions and 50,000 stored trucks on 2 vCPUs of an AMD EPYC VM, whose other vCPUs were busy. Times are seconds from the JVM's launch.
"Work" ends after 100 further requests of 200 updates, each followed by a query. The options alternated, with a new seed per round.

| option | ready | first answer | work | cost to prepare |
| --- | --- | --- | --- | --- |
| None | 7.9, 6.6, 6.3 | 13.4, 11.5, 10.1 | 33.4, 33.1, 30.1 | |
| `-XX:+AutoCreateSharedArchive` | 4.6, 3.7, 3.1 | 11.0, 8.1, 6.3 | 30.9, 27.6, 23.3 | 5 s more at a clean exit |
| AOT cache with method profiles | 5.4, 3.2, 3.5 | 10.6, 6.2, 7.1 | 28.8, 21.6, 22.8 | A training run, and 15 s more at its clean exit |
| The same, with `-XX:+VerifySharedSpaces` | 4.3, 3.2, 4.2 | 9.7, 6.9, 8.6 | 27.9, 22.3, 25.1 | |
| The same cache, with its profiles ignored | 4.4, 3.0, 3.5 | 10.0, 5.3, 7.2 | 31.0, 22.6, 27.4 | |

With an incubator module, JDK 25.0.3 archives no module graph, and so the AOT cache links no classes ahead of time. Its profiles
seem to save 1 to 5 s of the work, which is within the spread between rounds. Both options write only when the JVM exits cleanly,
so a node that is killed after its first start would have nothing. A separate training process would cost about a minute of CPU time per build.

Adopted: a static archive, which a child process dumps from the running node's own class list (`ClassArchive`, `ClassArchiveBuilder`).
Eight alternating pairs, as median and range:

| option | ready | first answer | work |
| --- | --- | --- | --- |
| None | 6.2 (4.8 to 10.6) | 10.2 (7.6 to 13.5) | 27.8 (21.7 to 32.9) |
| Static archive, with checksums | 4.7 (2.6 to 6.5) | 8.4 (5.2 to 11.7) | 27.5 (22.3 to 34.5) |

The archive was ready first in seven pairs, and answered first in seven. **It does not shorten the time until the code is compiled.**
`cluster start` of three stopped nodes on the same 2 vCPUs took 13.8, 16.2, 14.5 and 16.6 s without it, and 12.0, 9.2, 9.1 and 9.0 s with it.
Their resident memory was no higher. The dump takes 15 s of CPU time and 430 MB, once per build.

| hazard | handling | check |
| --- | --- | --- |
| Stale | The name holds a hash of the JDK and of each jar's size and time. A new archive deletes its predecessors. | `ClassArchiveTest` |
| Corrupt | The JVM verifies checksums and runs without it. The node deletes it, and the next start records again. | That test; by hand an empty file, half a file and 153 flipped bits |
| Unwritable | No flags are added. | That test; by hand as another user |
| Several nodes | A file lock and an atomic rename | By hand: three nodes ran one dump. |

The archive is not in `data_dir`, where a lost disk would take it along and each node would need its own.

## Start-up of a command

A one-shot `query` of a 4-truck fleet takes about 1.5 s, nearly all of it JVM and library start-up. Three runs each, with
C1 only and the serial collector, on a 32-core machine with a load average of about 30:

| option | wall time | cost to prepare |
| --- | --- | --- |
| No archive | 1.48 to 1.57 s | |
| Dynamic class data archive | 1.13 to 1.17 s | 1.3 s, and error lines at each start, because of `--enable-native-access` |
| Static class data archive | 1.13 to 1.17 s | 4 s |
| Ahead-of-time cache | 1.00 to 1.10 s | 8 s, 34 MB |

None was adopted. Each needs a training run against a live cluster after every build, and a writable installation, to
save under half a second. Registering only the named picocli command saved about 0.1 s of CPU, which is within the noise
of the wall time.

Five alternating runs on 2 vCPUs gave the same: 1.37 to 1.52 s without an archive, 1.11 to 1.26 s with
`-XX:+AutoCreateSharedArchive` and 1.03 to 1.26 s with an AOT cache. The first call of those took 3.0 and 6.5 s. Neither shortened the 0.6 s in
which the launcher computes a node's flags.

## Builds

Maven rewrites jars in place, under any node that runs from them. The launcher therefore copies each build into a
directory of its own, and keeps the last three.

The first distribution took its jars from the assembly plugin's `dependencySet`. That resolves versions without the test
dependencies, whereas the manifest's class path is resolved with them. The two named different versions of Byte Buddy,
and every node failed at start with `NoClassDefFoundError`. Both now come from Maven's own resolution.
