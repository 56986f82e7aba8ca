package com.dellwyn.skyline.server.control;

import com.dellwyn.skyline.server.cluster.AtomicFiles;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.Growth;
import com.dellwyn.skyline.server.proto.GrowthNotice;
import com.dellwyn.skyline.server.proto.SoleRuns;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Stops a node that was restored to a time when it was the only member of a cluster that has grown since.
 *
 * <p>Each process that serves as a cluster of one stores a random run id first, and the cluster state records those ids
 * when the second member joins. A directory whose last run id is not recorded has served apart from the cluster, so its
 * logs must never meet the cluster's: entries of equal term and index count as equal. Thread-safe.
 */
final class SoleMemberFence {
    private static final int FORMAT_VERSION = 1;

    /** A copy that is more runs older than the growth counts as diverged, which is safe. */
    private static final int MAX_RUN_COUNT = 64;

    private final Path runsFile;
    private final Path markerFile;

    /** Throws {@link ClusterMismatchException} if {@code dataDirectory} has been fenced. */
    SoleMemberFence(Path dataDirectory) {
        runsFile = dataDirectory.resolve("sole-runs");
        markerFile = dataDirectory.resolve("diverged");
        if (Files.exists(markerFile)) {
            throw createDivergenceError();
        }
    }

    /** Returns the growths of {@code state}. Version 0.1.0 recorded none, so the first follows from a single founder. */
    static List<Growth> listGrowths(ClusterState state) {
        List<Integer> founderIds = state.getControlGroup().getInitialNodeIdsList();
        return state.getGrowthsCount() == 0 && founderIds.size() == 1 && state.getMembersCount() > 1
                ? List.of(Growth.newBuilder().setNodeId(founderIds.getFirst()).build())
                : state.getGrowthsList();
    }

    static GrowthNotice createNotice(ClusterState state) {
        return GrowthNotice.newBuilder()
                .setClusterId(state.getClusterId())
                .addAllGrowths(listGrowths(state))
                .build();
    }

    /** Returns {@code after}, with one more growth if it admits a second member. Called on the control leader. */
    ClusterState recordGrowth(ClusterState before, ClusterState after) {
        if (after.getGrowthsCount() > before.getGrowthsCount()) {
            return after;
        }
        ClusterState.Builder next = after.toBuilder().clearGrowths().addAllGrowths(listGrowths(before));
        if (before.getMembersCount() == 1 && after.getMembersCount() > 1) {
            next.addGrowthsBuilder().setNodeId(before.getMembers(0).getNodeId()).addAllRunIds(readRunIds());
        }
        return next.build();
    }

    /** Stores {@code runId} durably. It must precede the first write of a process that serves as a cluster of one. */
    synchronized void recordRun(long runId) {
        List<Long> runIds = readRunIds();
        SoleRuns runs = SoleRuns.newBuilder()
                .setFormatVersion(FORMAT_VERSION)
                .addAllRunIds(runIds.subList(Math.max(0, runIds.size() + 1 - MAX_RUN_COUNT), runIds.size()))
                .addRunIds(runId)
                .build();
        try {
            AtomicFiles.replaceContent(runsFile, runs.toByteArray());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + runsFile, e);
        }
    }

    /**
     * Throws {@link ClusterMismatchException} if {@code notice} has a growth that {@code localState} lacks, and this node
     * either has served since or {@code isConfiguredAlone}.
     */
    synchronized void checkNotice(GrowthNotice notice, ClusterState localState, boolean isConfiguredAlone) {
        if (localState.getMembersCount() != 1
                || !notice.getClusterId().equals(localState.getClusterId())
                || notice.getGrowthsCount() <= localState.getGrowthsCount()) {
            return;
        }
        List<Long> runIds = readRunIds();
        Growth growth = notice.getGrowths(localState.getGrowthsCount());
        if (!runIds.isEmpty() && !growth.getRunIdsList().contains(runIds.getLast())) {
            ClusterMismatchException error = createDivergenceError();
            try {
                AtomicFiles.replaceContent(markerFile, new byte[0]);
            } catch (IOException e) {
                error.addSuppressed(e);
            }
            throw error;
        }
        if (isConfiguredAlone) {
            throw new ClusterMismatchException(
                    "seeds names only this node, but its cluster has grown since data_dir was written. Start it with the current seeds");
        }
    }

    private ClusterMismatchException createDivergenceError() {
        return new ClusterMismatchException(
                ("data_dir has served as a cluster of one after its cluster had grown, and may hold updates that the cluster lacks. "
                                + "To recover them, delete %s, start this node with another cluster_name and public_address and itself as its only seed, "
                                + "export it as JSON Lines and import that file into the cluster. Then empty data_dir and start this node with the current seeds")
                        .formatted(markerFile));
    }

    private List<Long> readRunIds() {
        if (!Files.exists(runsFile)) {
            return List.of();
        }
        try {
            SoleRuns runs = SoleRuns.parseFrom(Files.readAllBytes(runsFile));
            if (runs.getFormatVersion() != FORMAT_VERSION) {
                throw new IOException(
                        "format version is %d, expected %d".formatted(runs.getFormatVersion(), FORMAT_VERSION));
            }
            return runs.getRunIdsList();
        } catch (IOException e) {
            throw new ClusterMismatchException(
                    "%s is unreadable: %s. Delete that file if this cluster has one node. Otherwise keep data_dir, and give this node another one"
                            .formatted(runsFile, e.getMessage()));
        }
    }
}
