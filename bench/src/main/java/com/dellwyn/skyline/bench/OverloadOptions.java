package com.dellwyn.skyline.bench;

import com.dellwyn.skyline.bench.overload.Overload;
import com.dellwyn.skyline.bench.transport.Endpoints;
import com.dellwyn.skyline.bench.workload.Workload;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that add an {@link Overload} to the measured time of a run. */
final class OverloadOptions {
    @Option(
            names = "--overload",
            paramLabel = "NAME",
            description =
                    "Disturb the measured time: one-shots, unread-streams, heavy-writer, equipment-names or slow-nodes.")
    @Nullable
    String name;

    @Option(
            names = "--overload-size",
            paramLabel = "N",
            description = "The rate, stream count or paused percentage of --overload.")
    @Nullable
    Integer size;

    /** Returns the requested kind, or null. Throws if the options are invalid. */
    Overload.@Nullable Kind parseKind(boolean hasOwnCluster) {
        if (size != null && (name == null || size < 1)) {
            throw new IllegalArgumentException(
                    "--overload-size is %d, but must be at least 1 and needs --overload".formatted(size));
        }
        Overload.Kind kind = name == null ? null : LoadOptions.parseName("--overload", name, Overload.Kind.values());
        if (kind == Overload.Kind.SLOW_NODES && !hasOwnCluster) {
            throw new IllegalArgumentException(
                    "--overload slow-nodes pauses the run's own nodes, so it excludes --url");
        }
        return kind;
    }

    @Nullable
    Overload createOverload(Workload workload, Endpoints endpoints, @Nullable OwnedCluster cluster) {
        Overload.Kind kind = parseKind(cluster != null);
        List<Long> nodePids = cluster == null
                ? List.of()
                : cluster.getCluster().getNodes().stream()
                        .flatMap(node -> node.findProcess().stream())
                        .map(ProcessHandle::pid)
                        .toList();
        return kind == null
                ? null
                : new Overload(kind, size == null ? kind.getDefaultSize() : size, workload, endpoints, nodePids);
    }
}
