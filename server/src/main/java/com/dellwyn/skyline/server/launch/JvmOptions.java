package com.dellwyn.skyline.server.launch;

import com.dellwyn.skyline.server.jvm.ClassArchive;
import com.dellwyn.skyline.server.jvm.CompilerDirectives;
import com.dellwyn.skyline.server.model.EnginePools;
import com.dellwyn.skyline.server.node.NodeConfig;
import com.dellwyn.skyline.server.proto.NodeSettings;
import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The JVM flags of a node, including its heap size. */
public final class JvmOptions {
    /** The environment variable whose whitespace-separated flags are appended. */
    private static final String EXTRA_FLAGS_VARIABLE = "SKYLINE_JAVA_OPTS";

    private static final List<String> JVM_VARIABLES = List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS");
    private static final Pattern COLLECTOR_FLAG = Pattern.compile("-XX:\\+Use\\w+GC\\b");
    private static final Pattern HEAP_SIZE_FLAG = Pattern.compile(ClassArchive.HEAP_SIZE_FLAG);

    private static final double HEAP_SHARE_OF_MEMORY = 0.65;

    private static final long MIN_HEAP_MB = 256;

    /** Room for the zones of a failed node at the full load of three nodes. */
    private static final long MAX_SHARED_MACHINE_HEAP_MB = 9 * 1024;

    // A collection copies the data that is in flight, whatever the size of the young generation. So that size follows
    // the
    // allocation rate, which is about 150 MB/s per busy core. See journal/cold-start.md.
    private static final long YOUNG_MB_PER_CORE = 96;
    private static final long MIN_YOUNG_MB = 384;
    private static final long MAX_YOUNG_MB = 1024;

    /** From this many cores on, the JVM starts at least 12 compiler threads. */
    private static final int MIN_LARGE_MACHINE_CORE_COUNT = 16;

    private static final int MIN_COMPILER_THREAD_COUNT = 4;
    private static final int CORES_PER_COMPILER_THREAD = 3;

    private static final long MIN_ELASTIC_HEAP_MB = 1024;

    /** The collector's tables take 2% of this in resident memory, whether it is used or not. */
    private static final long INITIAL_HEAP_MB = 4096;

    private static final long MAX_HEAP_MB = 24 * 1024;

    /**
     * The engine is bound by cache and TLB misses, so it gains from compressed references and huge pages, which ZGC
     * lacks. An object that survives one collection is almost always a truck's new state. The same queries
     * and connections are written many times between two collections, so their cards are left for the pause.
     * See journal/memory.md and journal/tick-lengths.md.
     */
    private static final List<String> COLLECTOR_FLAGS = List.of(
            "-XX:+UseG1GC",
            "-XX:MaxGCPauseMillis=25",
            "-XX:G1RSetUpdatingPauseTimePercent=50",
            "-XX:MaxTenuringThreshold=1",
            "-XX:SurvivorRatio=5",
            "-XX:+UseCompactObjectHeaders");

    /**
     * The node's heap trimmer starts the concurrent collections and resizes the heap. Small regions waste less at the ends of
     * large arrays. See journal/memory.md.
     */
    private static final List<String> ELASTIC_HEAP_FLAGS = List.of(
            "-XX:+ExplicitGCInvokesConcurrent",
            "-XX:-G1UseAdaptiveIHOP",
            "-XX:InitiatingHeapOccupancyPercent=95",
            "-XX:GCTimeRatio=3",
            "-XX:MinHeapFreeRatio=5",
            "-XX:MaxHeapFreeRatio=100",
            "-XX:G1HeapRegionSize=2m");

    /** The flags with which the heap trimmer could not work. */
    private static final Pattern HEAP_SIZING_FLAG = Pattern.compile("HeapFreeRatio|ExplicitGC");

    /**
     * Threads of normal priority run at nice 5, so that Raft, the collector and the compilers get three times their
     * share of a saturated machine. Zones load below that. This needs no privilege. See
     * journal/overload-and-cold-start.md and journal/rebalancing.md.
     */
    private static final List<String> PRIORITY_FLAGS = List.of(
            "-XX:ThreadPriorityPolicy=1",
            // A compiler thread that started later would inherit the priority of another, of either kind.
            "-XX:-UseDynamicNumberOfCompilerThreads",
            "-XX:JavaPriority%d_To_OSPriority=8".formatted(EnginePools.LOADING_PRIORITY),
            "-XX:JavaPriority5_To_OSPriority=5",
            "-XX:JavaPriority9_To_OSPriority=0",
            "-XX:JavaPriority10_To_OSPriority=0");

    /**
     * With less than a core per node, most code runs in the quick compiler's version for minutes. G1's write
     * barriers, pools of several threads and frequent messages then cost so much that restarted nodes cannot catch up
     * with their load. Profiling is costly too, but must stay on: without it the kernels allocate their vectors. See
     * journal/overload-and-cold-start.md and journal/bugs/slow-kernels-on-small-nodes.md.
     */
    private static final List<String> SHARED_CORE_FLAGS = List.of("-XX:ActiveProcessorCount=1", "-XX:+UseSerialGC");

    private JvmOptions() {}

    public static List<String> createFlags(NodeConfig config) {
        long memoryMb =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
        NodeSettings settings = config.getSettings();
        List<String> flags = createFlags(
                settings,
                memoryMb,
                System.getenv().getOrDefault(EXTRA_FLAGS_VARIABLE, ""),
                JVM_VARIABLES.stream()
                        .map(name -> System.getenv().getOrDefault(name, ""))
                        .collect(Collectors.joining(" ")));
        List<String> archiveFlags = ClassArchive.createFlags(settings, flags, System.getProperty("java.class.path"));
        return Stream.concat(archiveFlags.stream(), flags.stream()).toList();
    }

    /** The JVM reads {@code inheritedOptions} itself, before the returned flags, which would override them. */
    static List<String> createFlags(
            NodeSettings settings, long memoryMb, String extraOptions, String inheritedOptions) {
        List<String> extraFlags = Pattern.compile("\\s+")
                .splitAsStream(extraOptions)
                .filter(flag -> !flag.isEmpty())
                .toList();
        boolean hasCollector =
                COLLECTOR_FLAG.matcher(inheritedOptions + " " + extraOptions).find();
        boolean hasHeapSize = HEAP_SIZE_FLAG
                .matcher(settings.hasHeapMb() ? extraOptions : inheritedOptions + " " + extraOptions)
                .find();
        long heapMb =
                settings.hasHeapMb() ? settings.getHeapMb() : computeHeapMb(settings.getNodesPerMachine(), memoryMb);
        int coreCount = Runtime.getRuntime().availableProcessors();
        List<String> flags = new ArrayList<>(List.of(
                "--add-modules=jdk.incubator.vector",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-Dio.grpc.netty.shaded.io.netty.leakDetection.level=disabled",
                // Below this size of the class metadata, a start would collect the heap several times.
                "-XX:MetaspaceSize=192m",
                // The JVM would discard the idle machine code that a failover needs. See journal/takeover.md.
                "-XX:NmethodSweepActivity=0",
                // Inlining large methods again into each caller takes 40% of the compiler's time, and gains no speed.
                // See journal/cold-start.md.
                "-XX:InlineSmallCode=500",
                "-XX:+ExitOnOutOfMemoryError"));
        flags.addAll(CompilerDirectives.createFlags(coreCount, settings.getNodesPerMachine(), extraFlags));
        flags.addAll(createCompilerThreadFlags(coreCount, settings.getNodesPerMachine()));
        flags.addAll(VectorKernels.createFlags());
        if (!hasHeapSize) {
            flags.add("-Xmx" + heapMb + "m");
        }
        if (!hasCollector && coreCount < settings.getNodesPerMachine()) {
            flags.addAll(SHARED_CORE_FLAGS);
        } else if (!hasCollector) {
            flags.addAll(COLLECTOR_FLAGS);
            flags.add("-XX:ParallelGCThreads=" + coreCount / settings.getNodesPerMachine());
            if (!hasHeapSize) {
                flags.addAll(createHeapFlags(heapMb, coreCount / settings.getNodesPerMachine(), extraFlags));
            }
        }
        if (System.getProperty("os.name").equals("Linux")) {
            flags.add("-XX:+UseTransparentHugePages");
            flags.add("-XX:TrimNativeHeapInterval=10000");
            flags.addAll(PRIORITY_FLAGS);
        }
        flags.addAll(extraFlags);
        return flags;
    }

    /**
     * Each JVM sizes its compiler for the whole machine, and all nodes compile at the start of a load. Their compilers would then take
     * more than the cores that the load leaves free. See journal/start-of-a-load.md.
     */
    static List<String> createCompilerThreadFlags(int coreCount, int nodesPerMachine) {
        if (nodesPerMachine == 1 || coreCount < MIN_LARGE_MACHINE_CORE_COUNT) {
            return List.of();
        }
        int threadCount = Math.max(MIN_COMPILER_THREAD_COUNT, coreCount / nodesPerMachine / CORES_PER_COMPILER_THREAD);
        return List.of("-XX:CICompilerCount=" + threadCount);
    }

    static long computeYoungMb(long heapMb, int coreCount) {
        long youngMb = Math.clamp(Math.min(YOUNG_MB_PER_CORE * coreCount, heapMb / 12), MIN_YOUNG_MB, MAX_YOUNG_MB);
        return Math.min(youngMb, heapMb / 4);
    }

    private static List<String> createHeapFlags(long heapMb, int coreCount, List<String> extraFlags) {
        long youngMb = computeYoungMb(heapMb, coreCount);
        List<String> flags = new ArrayList<>(
                List.of("-Xms" + Math.min(heapMb, MIN_ELASTIC_HEAP_MB) + "m", "-XX:MaxNewSize=" + youngMb + "m"));
        if (heapMb > MIN_ELASTIC_HEAP_MB && extraFlags.stream().noneMatch(HEAP_SIZING_FLAG.asPredicate())) {
            flags.addAll(ELASTIC_HEAP_FLAGS);
            // This follows -Xms, which then sets only the minimum.
            flags.add("-XX:InitialHeapSize=" + Math.min(heapMb, INITIAL_HEAP_MB) + "m");
            flags.add("-XX:NewSize=" + youngMb + "m");
        }
        return flags;
    }

    private static long computeHeapMb(int nodesPerMachine, long memoryMb) {
        long shareMb = (long) (memoryMb * HEAP_SHARE_OF_MEMORY / nodesPerMachine);
        return Math.clamp(shareMb, MIN_HEAP_MB, nodesPerMachine > 1 ? MAX_SHARED_MACHINE_HEAP_MB : MAX_HEAP_MB);
    }
}
