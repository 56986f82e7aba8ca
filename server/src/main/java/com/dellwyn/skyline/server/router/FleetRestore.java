package com.dellwyn.skyline.server.router;

import com.dellwyn.skyline.api.BackupSummary;
import com.dellwyn.skyline.api.RestoreRequest;
import com.dellwyn.skyline.api.RestoreResponse;
import com.dellwyn.skyline.api.TruckRow;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.model.Statuses;
import com.dellwyn.skyline.server.partition.backup.RestoreGate;
import com.dellwyn.skyline.server.partition.export.ExportCut;
import com.dellwyn.skyline.server.partition.state.Rows;
import com.dellwyn.skyline.server.proto.partition.Capture;
import com.dellwyn.skyline.server.proto.partition.Command;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.dellwyn.skyline.server.proto.partition.RestoreState;
import com.dellwyn.skyline.server.proto.partition.RestoreStep;
import com.dellwyn.skyline.server.proto.partition.RestoredRow;
import com.dellwyn.skyline.server.proto.partition.StepRequest;
import com.dellwyn.skyline.server.proto.partition.StepResponse;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.runtime.Tasks;
import com.dellwyn.skyline.server.runtime.VersionRange;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * A gateway's side of one request of a restore. The partitions hold all state, so any gateway can continue or repeat it.
 * Every method blocks. See docs/dev/backup.md.
 *
 * <p>Invariants: no row is loaded before all partitions are locked, and none finishes before the count has matched. A
 * recovery can take any partition back to an earlier step, so in a recovered cluster no partition's state proves another's.
 */
final class FleetRestore {
    private static final int MAX_ID_LENGTH = 128;

    /** After this time, no gateway calls an answer fresh because of a probe from before the lock. */
    private static final Duration PROBE_VALIDITY = Duration.ofSeconds(2);

    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final NodeRuntime runtime;
    private final Peers peers;
    private final Leaders leaders;
    private final UpdateRouter router;
    private final int partitionCount;
    private final boolean isGrowing;
    private final boolean isRecovered;
    private final int activeVersion;
    private final RestoreRequest request;
    private final BackupSummary summary;

    FleetRestore(Peers peers, Leaders leaders, UpdateRouter router, ClusterView view, RestoreRequest request) {
        runtime = peers.getRuntime();
        summary = request.getSummary();
        this.peers = peers;
        this.leaders = leaders;
        this.router = router;
        partitionCount = view.getPartitionCount();
        isGrowing = view.isGrowing();
        isRecovered = view.isRecovered();
        activeVersion = view.getActiveVersion();
        this.request = request;
    }

    RestoreResponse executeStep() {
        UpdateValidator.validateRange(
                "the length of restore_id", request.getRestoreId().length(), 1, MAX_ID_LENGTH);
        UpdateValidator.validateRange("summary.taken_at_ms", summary.getTakenAtMs(), 0, Rows.MAX_TIME_MS);
        UpdateValidator.validateRange("summary.newest_sent_at_ms", summary.getNewestSentAtMs(), 0, Rows.MAX_TIME_MS);
        RestoreResponse.Builder response = RestoreResponse.newBuilder();
        switch (request.getStepCase()) {
            case BEGIN -> response.setFinished(beginRestore());
            case ROWS -> loadRows(request.getRows().getRowsList(), response);
            case FINISH -> {
                if (!request.getOnlyMissing()) {
                    finishRestore(captureCut());
                }
                response.setFinished(true);
            }
            case STEP_NOT_SET ->
                throw Statuses.createInvalidArgument("the request has no step, but must have begin, rows or finish");
        }
        return response.build();
    }

    /** Returns whether an earlier attempt had loaded all rows, and the restore has now finished. */
    private boolean beginRestore() {
        ExportCut cut = captureCut();
        if (anyState(cut, state -> RestoreGate.isLocked(state) && (request.getOnlyMissing() || !hasSameId(state)))) {
            throw createRefusal("the cluster has an unfinished restore%s; repeat that restore, or create a new cluster"
                    .formatted(request.getOnlyMissing() ? "" : " of another file"));
        }
        if (request.getOnlyMissing()) {
            commitSteps(RestoreStep.Kind.PREPARE, cut);
            return false;
        }
        if (needsResumption(cut)) {
            requireVersion8("a recovery has interrupted this restore");
            commitSteps(RestoreStep.Kind.RESUME, cut);
        } else if (isCountConfirmed(cut) && cut.hasLockedPartition()) {
            finishRestore(cut);
            return true;
        } else if (!areAllLocked(cut)) {
            lockPartitions(cut);
        }
        Tasks.sleepFor(runtime, PROBE_VALIDITY);
        return false;
    }

    /** Returns whether rows may be missing from {@code cut}, although not all partitions would take them as they are. */
    private boolean needsResumption(ExportCut cut) {
        return isRecovered
                && cut.hasLockedPartition()
                && (anyState(cut, RestoreGate::isResumed)
                        || (!areAllLocked(cut) && (countRows(cut) > 0 || anyState(cut, this::hasFinished))));
    }

    private void requireVersion8(String cause) {
        if (activeVersion < VersionRange.VERSION_8) {
            throw createRefusal(
                    "%s, which needs cluster version %d; run 'skyline upgrade finalize', and repeat the restore"
                            .formatted(cause, VersionRange.VERSION_8));
        }
    }

    private void lockPartitions(ExportCut cut) {
        if (isGrowing && !cut.hasLockedPartition()) {
            throw Tasks.createUnavailable("partitions are being added, and a restore begins only afterwards");
        }
        if (countRows(cut) > 0) {
            refuseUnlessLocked(cut);
            return;
        }
        try {
            commitSteps(RestoreStep.Kind.LOCK, cut);
        } catch (StatusRuntimeException exception) {
            if (exception.getStatus().getCode() != Status.Code.ABORTED) {
                throw exception;
            }
            ExportCut laterCut = captureCut();
            if (countRows(laterCut) == 0) {
                throw Tasks.createUnavailable("the cluster changed while the restore began");
            }
            refuseUnlessLocked(laterCut);
        }
    }

    /**
     * The rows of {@code cut} may be those of a concurrent attempt of this restore, since partitions are captured at different
     * times. They are not if a partition is still unlocked afterwards.
     */
    private void refuseUnlessLocked(ExportCut cut) {
        ExportCut laterCut = captureCut();
        if (areAllLocked(laterCut)) {
            return;
        }
        if (isCountConfirmed(laterCut)) {
            throw createRefusal(
                    "the cluster has trucks, because this file has already been restored into it; nothing was changed");
        }
        if (laterCut.hasLockedPartition()) {
            commitSteps(RestoreStep.Kind.UNLOCK, laterCut);
        }
        throw createRefusal(
                "the cluster has %d trucks and %d removed or incomplete ones, but a restore needs a cluster without any, and has changed nothing; restore into a new cluster, or use restore --only-missing to add what this one lacks"
                        .formatted(cut.countTrucks(), cut.countAbsentTrucks()));
    }

    private void loadRows(List<TruckRow> rows, RestoreResponse.Builder response) {
        UpdateRouter.checkUpdateCount(rows.size());
        List<FieldUpdate> updates = rows.stream().map(this::convertRow).toList();
        UpdateRequest.Builder trucks = UpdateRequest.newBuilder();
        rows.forEach(row -> trucks.addUpdates(row.getUpdate()));
        List<UpdateResult> results = Tasks.awaitResult(
                        runtime, router.applyUpdates(trucks.build(), updates::get), TIMEOUT)
                .getResultsList();
        for (UpdateResult result : results) {
            if (result.getError().getMessage().equals(RestoreGate.ROW_TOO_OLD.getDescription())) {
                response.addRefusedTruckIds(result.getTruckId());
            } else if (result.hasError()) {
                // A concurrent attempt may have loaded these rows, and finished.
                boolean isRefused = result.getError().getMessage().equals(RestoreGate.RESTORING.getDescription());
                if (isRefused && !request.getOnlyMissing() && isCountConfirmed(captureCut())) {
                    response.setFinished(true);
                    return;
                }
                throw Status.fromCode(Status.Code.valueOf(result.getError().getCode()))
                        .withDescription(result.getError().getMessage())
                        .asRuntimeException();
            }
        }
        response.setChangedRowCount(
                results.stream().filter(UpdateResult::getApplied).count());
    }

    private FieldUpdate convertRow(TruckRow row) {
        if (row.getEndedHoldsCount() > 0) {
            requireVersion8("a row has ended_holds");
        }
        FieldUpdate.Builder update = UpdateValidator.validateRow(row).toBuilder();
        RestoredRow.Builder restored =
                update.getRestoredBuilder().setRestoreId(request.getOnlyMissing() ? "" : request.getRestoreId());
        // The hold of a removed truck also counts from this time.
        if (summary.hasTakenAtMs()
                && !summary.getClockUnconfirmed()
                && (row.hasPositionAgeMs() || update.getFixes().isEmpty())) {
            restored.setPositionAgeTimeMs(summary.getTakenAtMs());
        }
        return update.build();
    }

    /** A partition that has finished takes updates, so the count is not compared again. */
    private void finishRestore(ExportCut cut) {
        if (isRecovered && cut.hasLockedPartition() && !areAllLocked(cut)) {
            throw createRefusal("only some partitions are locked, and a recovery may have lost rows");
        }
        if (!isCountConfirmed(cut)) {
            if (anyState(cut, state -> !hasSameId(state))) {
                throw createRefusal("this restore has not begun in every partition");
            }
            if (!areAllLocked(cut)) {
                throw Tasks.createUnavailable("another attempt of this restore is beginning or finishing");
            }
            // Writers may have added rows while a resumed partition was open.
            if (anyState(cut, RestoreGate::isResumed)
                    ? countRows(cut) + request.getFinish().getRefusedRowCount() < summary.getRowCount()
                    : countRows(cut) != summary.getRowCount()) {
                throw createRefusal("the cluster has %d rows, but the backup has %d"
                        .formatted(countRows(cut), summary.getRowCount()));
            }
        }
        commitSteps(RestoreStep.Kind.FINISH, cut);
    }

    /** Partition 0 commits each step first. So it decides between two restores, and its FINISH records that the count matched. */
    private void commitSteps(RestoreStep.Kind kind, ExportCut cut) {
        commitSteps(kind, cut, 0, 1);
        commitSteps(kind, cut, 1, partitionCount);
    }

    /** Waits for all the partitions from {@code startPartition} to before {@code endPartition}, also if one fails. */
    private void commitSteps(RestoreStep.Kind kind, ExportCut cut, int startPartition, int endPartition) {
        List<CompletableFuture<Leaders.Answer<StepResponse>>> calls = IntStream.range(startPartition, endPartition)
                .mapToObj(partition -> {
                    RestoreStep.Builder step = RestoreStep.newBuilder()
                            .setKind(kind)
                            .setRestoreId(request.getRestoreId())
                            .setEmptySequence(cut.getCaptures().get(partition).getSequence());
                    if (summary.hasTakenAtMs()) {
                        step.setWriterWatermarkMs(summary.getNewestSentAtMs());
                    }
                    // The cluster that a restore only fills has its own history, and the bound would refuse these rows.
                    if (summary.hasForgottenTimeMs() && !request.getOnlyMissing()) {
                        step.setForgottenTimeMs(summary.getForgottenTimeMs());
                    } else if (kind == RestoreStep.Kind.RESUME) {
                        step.setForgottenTimeMs(Rows.NEVER_MS);
                    }
                    StepRequest message = StepRequest.newBuilder()
                            .setPartition(partition)
                            .setCommand(Command.newBuilder().setRestore(step))
                            .build();
                    return Tasks.startBlocking(
                            runtime, () -> leaders.callLeader(partition, stub -> stub.commitStep(message)));
                })
                .toList();
        Tasks.collectResults(runtime, calls, TIMEOUT);
        calls.forEach(call -> Tasks.awaitResult(runtime, call, Duration.ZERO));
    }

    private ExportCut captureCut() {
        return FleetCut.captureSummary(peers, leaders, partitionCount);
    }

    private boolean hasSameId(RestoreState state) {
        return state.getRestoreId().equals(request.getRestoreId());
    }

    private boolean isCountConfirmed(ExportCut cut) {
        return hasFinished(cut.getCaptures().getFirst().getRestore());
    }

    private boolean hasFinished(RestoreState state) {
        return hasSameId(state) && state.getFinished();
    }

    private boolean areAllLocked(ExportCut cut) {
        return !anyState(cut, state -> !RestoreGate.isLocked(state) || !hasSameId(state));
    }

    private static boolean anyState(ExportCut cut, Predicate<RestoreState> condition) {
        return cut.getCaptures().stream().map(Capture::getRestore).anyMatch(condition);
    }

    private static long countRows(ExportCut cut) {
        return cut.countTrucks() + cut.countAbsentTrucks();
    }

    private static StatusRuntimeException createRefusal(String message) {
        return Status.FAILED_PRECONDITION.withDescription(message).asRuntimeException();
    }
}
