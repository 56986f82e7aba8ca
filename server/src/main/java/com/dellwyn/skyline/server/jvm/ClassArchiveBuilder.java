package com.dellwyn.skyline.server.jvm;

import com.dellwyn.skyline.server.model.EnginePools;
import com.dellwyn.skyline.server.runtime.CpuTimes;
import com.dellwyn.skyline.server.runtime.Resources;
import com.dellwyn.skyline.server.runtime.SystemRuntime;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes the {@link ClassArchive} for a node's later starts, in a child process. A failure only costs start-up time. */
public final class ClassArchiveBuilder {
    private static final Logger LOG = LoggerFactory.getLogger(ClassArchiveBuilder.class);

    /** By then the node has loaded its classes, and the busiest phase of its compilers is over. */
    private static final Duration BUILD_DELAY = Duration.ofMinutes(1);

    private static final Duration IDLE_INTERVAL = Duration.ofSeconds(5);

    /** A node that is never idle still needs the archive, and writes it after half an hour. */
    private static final int MAX_BUSY_INTERVAL_COUNT = 360;

    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(2);

    /** The child takes 450 MB, and the node up to as much outside its heap. In a container, both count toward one limit. */
    private static final long MIN_BYTES_BESIDE_HEAP = 1L << 30;

    private final ClassArchive archive;
    private final List<String> jvmFlags;
    private final String classPath;

    ClassArchiveBuilder(ClassArchive archive, List<String> jvmFlags, String classPath) {
        this.archive = archive;
        this.jvmFlags = jvmFlags;
        this.classPath = classPath;
    }

    /** Schedules a build if this JVM records its classes, and deletes an archive that it has rejected. */
    public static void startIfNeeded(Resources resources) {
        String file = System.getProperty(ClassArchive.FILE_PROPERTY);
        if (file == null) {
            return;
        }
        ClassArchive archive = new ClassArchive(Path.of(file));
        Path classList = archive.getClassList("pid" + ProcessHandle.current().pid());
        try {
            if (Files.exists(classList)) {
                // The JVM goes on writing to the unlinked file, which no crash can leave behind.
                InputStream classes = Files.newInputStream(classList);
                Files.delete(classList);
                long memoryBytes = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)
                        .getTotalMemorySize();
                if (!hasMemoryForChild(memoryBytes, Runtime.getRuntime().maxMemory())) {
                    classes.close();
                    LOG.info(
                            "No class archive is written, because {} MB of memory leave too little beside the heap",
                            memoryBytes >> 20);
                    return;
                }
                List<String> jvmFlags = ManagementFactory.getRuntimeMXBean().getInputArguments();
                new ClassArchiveBuilder(archive, jvmFlags, System.getProperty("java.class.path"))
                        .startThread(classes, resources);
            } else if (!System.getProperty("java.vm.info").contains("sharing")) {
                LOG.warn("The JVM rejected the class archive {}, so it is deleted", file);
                Files.deleteIfExists(archive.file());
            }
        } catch (IOException e) {
            LOG.warn("Cannot maintain the class archive {}: {}", file, e.toString());
        }
    }

    static boolean hasMemoryForChild(long memoryBytes, long maxHeapBytes) {
        return memoryBytes - maxHeapBytes >= MIN_BYTES_BESIDE_HEAP;
    }

    /** Returns after an interval in which the node's CPUs were idle for half of the time, or the system did not report it. */
    static void waitUntilIdle(Supplier<CpuTimes> cpuTimes, Duration interval) throws InterruptedException {
        CpuTimes previous = cpuTimes.get();
        for (int count = 0; count < MAX_BUSY_INTERVAL_COUNT; count++) {
            Thread.sleep(interval);
            CpuTimes current = cpuTimes.get();
            if (2 * (current.idleTicks() - previous.idleTicks()) >= current.totalTicks() - previous.totalTicks()) {
                return;
            }
            previous = current;
        }
    }

    /** Does nothing if another process has written the archive or is writing it. */
    void buildArchive(String classList) throws IOException, InterruptedException {
        Path lockFile = Path.of(archive.file() + ".lock");
        try (FileChannel lock = FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            if (lock.tryLock() == null || Files.exists(archive.file())) {
                return;
            }
            deleteVariantFiles(lockFile);
            Path listFile = Path.of(archive.file() + ".txt");
            Path temporaryFile = Path.of(archive.file() + ".tmp");
            try {
                // The JVM may be in the middle of the last line.
                Files.writeString(listFile, classList.substring(0, classList.lastIndexOf('\n') + 1));
                dumpClasses(listFile, temporaryFile);
                Files.move(temporaryFile, archive.file(), StandardCopyOption.ATOMIC_MOVE);
                LOG.info("Wrote the class archive {}, which shortens later starts", archive.file());
            } finally {
                Files.deleteIfExists(listFile);
                Files.deleteIfExists(temporaryFile);
            }
        }
    }

    /** On Linux, the child process inherits the thread's low priority. */
    private void startThread(InputStream classes, Resources resources) {
        Thread thread = Thread.ofPlatform()
                .name("class-archive")
                .daemon()
                .priority(EnginePools.LOADING_PRIORITY)
                .start(() -> {
                    try (classes) {
                        Thread.sleep(BUILD_DELAY);
                        waitUntilIdle(SystemRuntime.INSTANCE::readCpuTimes, IDLE_INTERVAL);
                        buildArchive(new String(classes.readAllBytes(), StandardCharsets.UTF_8));
                    } catch (IOException e) {
                        LOG.warn("Cannot write the class archive {}: {}", archive.file(), e.toString());
                    } catch (InterruptedException e) {
                        LOG.debug("The node stopped before it wrote the class archive");
                    }
                });
        resources.addResource(() -> {
            thread.interrupt();
            thread.join(STOP_TIMEOUT);
        });
    }

    /** Deletes the archives of earlier builds, and what a crash has left. */
    private void deleteVariantFiles(Path keptFile) throws IOException {
        try (DirectoryStream<Path> files =
                Files.newDirectoryStream(archive.file().getParent(), archive.getVariantGlob())) {
            for (Path file : files) {
                if (!file.equals(keptFile)) {
                    Files.deleteIfExists(file);
                }
            }
        }
    }

    private void dumpClasses(Path listFile, Path outputFile) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(
                List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()));
        // The heap size decides whether references are compressed.
        jvmFlags.stream()
                .filter(ClassArchive.LAYOUT_FLAG
                        .asMatchPredicate()
                        .or(flag -> flag.matches(ClassArchive.HEAP_SIZE_FLAG)))
                .forEach(command::add);
        command.addAll(List.of(
                "-XX:ActiveProcessorCount=1",
                "-Xshare:dump",
                "-XX:SharedClassListFile=" + listFile,
                "-XX:SharedArchiveFile=" + outputFile,
                "-cp",
                classPath));
        ProcessBuilder builder =
                new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(ProcessBuilder.Redirect.DISCARD);
        // These could start an agent or overwrite the node's JVM log.
        builder.environment().keySet().removeAll(List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS"));
        Process process = builder.start();
        try {
            if (process.waitFor() != 0) {
                throw new IOException(
                        "%s exited with code %d".formatted(String.join(" ", command), process.exitValue()));
            }
        } finally {
            process.destroyForcibly().waitFor();
        }
    }
}
