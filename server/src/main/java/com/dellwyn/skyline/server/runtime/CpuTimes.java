package com.dellwyn.skyline.server.runtime;

import com.google.common.base.Splitter;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * Counters of CPU time that only rise.
 *
 * @param processNs the CPU time of this process
 * @param idleTicks the idle time of the CPUs on which this process may run
 * @param totalTicks all time of those CPUs, including steal time. It stays 0 if the system does not report it.
 */
public record CpuTimes(long processNs, long idleTicks, long totalTicks) {
    public static final CpuTimes UNKNOWN = new CpuTimes(0, 0, 0);

    private static final Path STAT_FILE = Path.of("/proc/stat");
    private static final String CPU_PREFIX = "cpu";

    // The columns of a CPU's line. The later ones repeat the time of guests.
    private static final int IDLE_COLUMN = 4;
    private static final int IO_WAIT_COLUMN = 5;
    private static final int STEAL_COLUMN = 8;

    /** The JDK's {@code getCpuLoad} ignores the CPU affinity, and shares one interval among all its callers. */
    static CpuTimes readTimes() {
        long processNs =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
        try (Stream<String> lines = Files.lines(STAT_FILE)) {
            return parseStat(processNs, lines, CpuAffinity.getCpus(CpuAffinity.CALLING_THREAD));
        } catch (IOException _) {
            return new CpuTimes(processNs, 0, 0);
        }
    }

    static CpuTimes parseStat(long processNs, Stream<String> lines, BitSet cpus) {
        long idleTicks = 0;
        long totalTicks = 0;
        // The first line is the sum over all CPUs.
        for (String line :
                lines.skip(1).takeWhile(line -> line.startsWith(CPU_PREFIX)).toList()) {
            List<String> columns = Splitter.on(' ').splitToList(line);
            if (cpus.get(Integer.parseInt(columns.getFirst().substring(CPU_PREFIX.length())))) {
                for (int column = 1; column <= STEAL_COLUMN; column++) {
                    long ticks = Long.parseLong(columns.get(column));
                    totalTicks += ticks;
                    idleTicks += column == IDLE_COLUMN || column == IO_WAIT_COLUMN ? ticks : 0;
                }
            }
        }
        return new CpuTimes(processNs, idleTicks, totalTicks);
    }
}
