# The launcher: start-up time and builds

## Start-up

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

## Builds

Maven rewrites jars in place, under any node that runs from them. The launcher therefore copies each build into a
directory of its own, and keeps the last three.

The first distribution took its jars from the assembly plugin's `dependencySet`. That resolves versions without the test
dependencies, whereas the manifest's class path is resolved with them. The two named different versions of Byte Buddy,
and every node failed at start with `NoClassDefFoundError`. Both now come from Maven's own resolution.
