package com.dellwyn.skyline.server.control.agent;

import com.dellwyn.skyline.server.cluster.AtomicFiles;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.control.leader.RecentCallers;
import com.dellwyn.skyline.server.control.lifecycle.RecoveryPlanner;
import com.dellwyn.skyline.server.control.view.ClusterMismatchException;
import com.dellwyn.skyline.server.control.view.ControlOptions;
import com.dellwyn.skyline.server.control.view.IdRanges;
import com.dellwyn.skyline.server.control.view.LocalRoles;
import com.dellwyn.skyline.server.control.view.RecoveryNotices;
import com.dellwyn.skyline.server.control.view.SingleNodeGuard;
import com.dellwyn.skyline.server.control.view.ViewStore;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.Generation;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.proto.PartitionLoad;
import com.dellwyn.skyline.server.proto.RecoveryGrpc;
import com.dellwyn.skyline.server.proto.RecoveryNotice;
import com.dellwyn.skyline.server.proto.RecoveryPlan;
import com.dellwyn.skyline.server.proto.RecoverySignal;
import com.dellwyn.skyline.server.proto.RecoveryStatus;
import com.dellwyn.skyline.server.proto.RecoveryStatusRequest;
import io.grpc.Context;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's side of {@code ClusterRecoverer}. The calls are queued, and run on the thread of the {@link ControlAgent}, as
 * do all other methods.
 *
 * <p>Invariant: the groups in the signal file take no part in Raft, also after a restart, until a commit has stored the
 * new generation and the voters of the groups that continue from this node.
 */
final class RecoveryParticipant extends RecoveryGrpc.RecoveryImplBase {
    private static final Logger LOG = LoggerFactory.getLogger(RecoveryParticipant.class);

    private final ControlOptions options;
    private final ViewStore views;
    private final LocalReplicas replicas;
    private final LocalRoles roles;
    private final RecentCallers callers;
    private final RecoveryNotices notices;
    private final long processId;
    private final Path signalFile;
    private final Queue<Runnable> pendingCalls = new ConcurrentLinkedQueue<>();
    private @Nullable RecoverySignal signal;

    /** Must precede the opening of any replica. */
    RecoveryParticipant(
            ControlOptions options,
            ViewStore views,
            LocalReplicas replicas,
            LocalRoles roles,
            RecentCallers callers,
            RecoveryNotices notices,
            long processId) {
        this.notices = notices;
        this.callers = callers;
        this.options = options;
        this.views = views;
        this.replicas = replicas;
        this.roles = roles;
        this.processId = processId;
        signalFile = views.getDataDirectory().resolve(ControlOptions.RECOVERY_SIGNAL_FILE_NAME);
        if (Files.exists(signalFile)) {
            LOG.warn("{} exists, so replicas of this node wait for 'skyline recover'", signalFile);
            pauseGroups(readSignal());
            findMissedGeneration()
                    .ifPresent(generation -> notices.recordNotice(RecoveryNotice.newBuilder()
                            .setClusterId(views.getClusterId())
                            .setGeneration(generation)
                            .setRelayed(true)
                            .build()));
        }
    }

    @Override
    public void getRecoveryStatus(RecoveryStatusRequest request, StreamObserver<RecoveryStatus> observer) {
        queueCall(observer, () -> {});
    }

    @Override
    public void prepareRecovery(RecoverySignal request, StreamObserver<RecoveryStatus> observer) {
        queueCall(observer, () -> {
            RecoverySignal.Builder next = request.toBuilder();
            findMissedGeneration().ifPresent(next::setMissedGeneration);
            storeSignal(next.build());
        });
    }

    @Override
    public void commitRecovery(RecoveryPlan request, StreamObserver<RecoveryStatus> observer) {
        queueCall(observer, () -> commitPlan(request));
    }

    void runPendingCalls() {
        for (Runnable call; (call = pendingCalls.poll()) != null; ) {
            call.run();
        }
    }

    boolean awaitsRecovery() {
        return signal != null;
    }

    /**
     * Throws {@link ClusterMismatchException} if another node has reported a recovery that left this node's data out.
     * Nodes that have all missed it keep running after their restart, so that they can be recovered together.
     */
    void checkNotices() {
        notices.findLaterNotice()
                .filter(notice -> !notice.getRelayed() || findMissedGeneration().isEmpty())
                .ifPresent(notice -> {
                    var _ = mayEnterGeneration(notice.getGeneration());
                });
    }

    /**
     * Handles another node's {@code generation}. Returns whether that is later than the view's, and this node may
     * enter it because it has no data. Throws {@link ClusterMismatchException} if that recovery has left its data out.
     */
    boolean mayEnterGeneration(Generation generation) {
        int nodeId = options.getNodeId();
        if (views.get().getVersion() == 0
                || generation.getNumber()
                        <= views.get().getState().getGeneration().getNumber()
                || (signal != null && generation.getNodeIdsList().contains(nodeId))) {
            return false;
        }
        if (!replicas.mayHaveEntries() && !generation.getLostNodeIdsList().contains(nodeId)) {
            return true;
        }
        ClusterMismatchException exclusion = new ClusterMismatchException(RecoveryPlanner.describeExclusion(nodeId));
        try {
            // A service manager restarts the node, which could otherwise form a majority with other excluded nodes.
            storeSignal(
                    RecoverySignal.newBuilder().setMissedGeneration(generation).build());
        } catch (UncheckedIOException e) {
            exclusion.addSuppressed(e);
        }
        throw exclusion;
    }

    /**
     * Stores the {@code state} of a generation that {@link #mayEnterGeneration} accepts. Throws {@link
     * ClusterMismatchException} afterwards if it lacks partitions of the view, because cuts and routes cannot shrink.
     */
    void followRecovery(ClusterState state) {
        int previousCount = views.get().getState().getPartitionsCount();
        views.storeRecoveredState(state);
        if (state.getPartitionsCount() < previousCount) {
            throw new ClusterMismatchException(
                    "A recovery has reduced the cluster from %d to %d partitions. Restart this node, with the same data_dir"
                            .formatted(previousCount, state.getPartitionsCount()));
        }
    }

    private Optional<Generation> findMissedGeneration() {
        return Optional.ofNullable(signal)
                .filter(RecoverySignal::hasMissedGeneration)
                .map(RecoverySignal::getMissedGeneration);
    }

    private void queueCall(StreamObserver<RecoveryStatus> observer, Runnable action) {
        Context context = Context.current();
        pendingCalls.add(() -> {
            // A prepare whose caller has given up must not pause the groups of a later recovery.
            if (context.isCancelled()) {
                return;
            }
            try {
                action.run();
                observer.onNext(createStatus());
                observer.onCompleted();
            } catch (UncheckedIOException | ClusterMismatchException e) {
                observer.onError(
                        Status.UNAVAILABLE.withDescription(e.getMessage()).asRuntimeException());
            } catch (StatusRuntimeException e) {
                observer.onError(e);
            }
        });
    }

    private RecoveryStatus createStatus() {
        StateView view = views.get();
        Member.Builder member = options.member().toBuilder().setProcessId(processId);
        replicas.findFailures().ifPresent(member::setStorageFailures);
        RecoveryStatus.Builder status = RecoveryStatus.newBuilder()
                .setMember(member)
                .setClusterId(views.getClusterId())
                .setView(view.getVersion() > 0 ? view.getState() : ClusterState.getDefaultInstance())
                .putAllCallerAddresses(callers.getAddressesByNode())
                .setAwaitsRecovery(awaitsRecovery());
        if (views.needsSingleNodeConfirmation()) {
            return status.setBlockingReason(SingleNodeGuard.UNCONFIRMED_REASON).build();
        }
        if (replicas.isStarting()) {
            return status.setBlockingReason("its replicas have not started").build();
        }
        for (PartitionLoad load : roles.getPartitionLoads()) {
            status.setHighestDependency(Math.max(status.getHighestDependency(), load.getHighestDependency()));
            if (!load.getRepairing()) {
                status.addServingPartitions(load.getPartition());
            }
        }
        return status.addAllLogs(replicas.describeLogs()).build();
    }

    private void commitPlan(RecoveryPlan plan) {
        ClusterState state = plan.getState();
        if (signal == null || signal.getGenerationId() != state.getGeneration().getId()) {
            throw Status.ABORTED
                    .withDescription(
                            "it is not prepared for this recovery, since another has begun or its disk has changed")
                    .asRuntimeException();
        }
        views.storeRecoveredState(state);
        StateView view = views.get();
        replicas.openAssignedReplicas(view, true);
        replicas.rebuildGroups(
                plan.getRebuildsList().stream()
                        .filter(rebuild -> rebuild.getSourceNodeId() == options.getNodeId())
                        .toList(),
                view);
        try {
            Files.deleteIfExists(signalFile);
            AtomicFiles.syncPath(views.getDataDirectory());
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot delete %s: %s".formatted(signalFile, e), e);
        }
        signal = null;
        roles.pauseGroups(_ -> false);
        LOG.warn(
                "A recovery has rebuilt {} groups on nodes {}",
                plan.getRebuildsCount(),
                IdRanges.formatIds(state.getGeneration().getNodeIdsList()));
    }

    private void storeSignal(RecoverySignal next) {
        try {
            AtomicFiles.replaceContent(signalFile, next.toByteArray());
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot write %s: %s".formatted(signalFile, e), e);
        }
        pauseGroups(next);
    }

    private void pauseGroups(RecoverySignal next) {
        signal = next;
        Set<Integer> groupIds = Set.copyOf(next.getGroupIdsList());
        roles.pauseGroups(groupId -> groupIds.isEmpty() || groupIds.contains(groupId));
    }

    /** An unreadable file pauses all groups, as an empty one does. */
    private RecoverySignal readSignal() {
        try {
            return RecoverySignal.parseFrom(Files.readAllBytes(signalFile));
        } catch (IOException e) {
            return RecoverySignal.getDefaultInstance();
        }
    }
}
