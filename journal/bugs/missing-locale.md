# F32: a locale that is not installed corrupted arguments

Found by an independent tester of 0.7.0, a model. With `LANG=en_US.UTF-8` in a container, `release camión-1` released another id and exited with 0.

**Cause.** The JVM falls back to ASCII if any locale variable names a missing locale. The launcher replaced only `C` and `POSIX`.

**Fix.** The launcher asks `locale charmap`. `Main` also refuses an argument with U+FFFD, which covers bytes of another encoding and a system without `C.UTF-8`.

**Cost.** One more process at each start. An id that contains U+FFFD needs the API.

**Tests.** `LauncherTest.replacesALocaleThatIsNotInstalled` failed in 3 of 4 cases. `FailureMessageIT` covers the refusal.
