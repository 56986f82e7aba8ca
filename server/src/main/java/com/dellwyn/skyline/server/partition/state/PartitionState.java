package com.dellwyn.skyline.server.partition.state;

import com.dellwyn.skyline.server.partition.backup.RestoreGate;
import com.dellwyn.skyline.server.proto.partition.Command;
import com.dellwyn.skyline.server.proto.partition.DropPointers;
import com.dellwyn.skyline.server.proto.partition.ExpirePositions;
import com.dellwyn.skyline.server.proto.partition.ExpireTombstones;
import com.dellwyn.skyline.server.proto.partition.FencePeer;
import com.dellwyn.skyline.server.proto.partition.FinishRepair;
import com.dellwyn.skyline.server.proto.partition.Ownership;
import com.dellwyn.skyline.server.proto.partition.PeerPosition;
import com.dellwyn.skyline.server.proto.partition.ReadTruckRequest;
import com.dellwyn.skyline.server.proto.partition.ReadTruckResponse;
import com.dellwyn.skyline.server.proto.partition.Redirect;
import com.dellwyn.skyline.server.proto.partition.Relocate;
import com.dellwyn.skyline.server.proto.partition.RestoreState;
import com.dellwyn.skyline.server.proto.partition.RestoreStep;
import com.dellwyn.skyline.server.proto.partition.Screening;
import com.dellwyn.skyline.server.proto.partition.SnapshotHeader;
import com.dellwyn.skyline.server.proto.partition.UpdateBatch;
import com.dellwyn.skyline.server.runtime.VersionRange;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** The replicated state of one partition. Deterministic and single-threaded, with no clock or I/O. */
public final class PartitionState {
    private final int partition;
    private final RowTable trucks = new RowTable();
    private final RowTable pointers = new RowTable();
    private final Sessions sessions = new Sessions();
    private final Writers writers = new Writers();
    private final Handoffs handoffs = new Handoffs(trucks, pointers);
    private final Holds holds = new Holds(this, trucks);
    private final Directory directory;
    private final Restarts restarts = new Restarts();
    private final RestoreGate restoreGate = new RestoreGate();
    private final Map<Integer, Long> dependencies = new TreeMap<>();
    private final BatchExecutor batchExecutor;
    private FormatRules rules;
    private long sequence;
    private long ageMs;

    /** No applied change gets a lower version. */
    private long minVersion;

    /** Creates a state that applies only entries of the current format. */
    public PartitionState(int partition) {
        this(partition, CurrentRules::new);
    }

    public PartitionState(int partition, Function<PartitionState, FormatRules> rulesFactory) {
        this.partition = partition;
        this.directory = new Directory(partition, trucks, pointers);
        this.batchExecutor = new BatchExecutor(this, sessions);
        this.rules = rulesFactory.apply(this);
    }

    /** Applies a command that {@link Formats#checkCommand} accepts. */
    public Effects apply(long index, Command command) {
        sequence = index;
        restarts.setFormatVersion(command.getFormatVersion());
        writers.pruneIfDue(ageMs, ageMs + command.getElapsedMs());
        ageMs += command.getElapsedMs();
        rules = rules.startEntry(command, ageMs - command.getElapsedMs());
        writers.mergeStates(command.getAdopt().getWritersList(), ageMs);
        writers.raiseWatermark(command.getAdopt().getWriterWatermarkMs());
        Effects effects = new Effects(sequence, ageMs);
        holds.startEntry(command, ageMs - command.getElapsedMs(), effects);
        switch (command.getStepCase()) {
            case UPDATES -> batchExecutor.executeBatches(command, effects);
            case FREEZE -> handoffs.applyFreeze(command.getFreeze(), effects);
            case ADOPT ->
                holds.adoptTrucks(command.getAdopt(), handoffs.applyAdopt(command.getAdopt(), rules, effects));
            case RELEASE -> {
                List<ByteString> truckIds = handoffs.applyRelease(command.getRelease(), effects);
                writers.releaseTrucks(truckIds);
                holds.releaseTrucks(truckIds);
            }
            case SETTLE -> handoffs.applySettle(command.getSettle(), effects);
            case RELOCATE -> relocateTrucks(command.getRelocate(), effects);
            case DROP_POINTERS -> dropPointers(command.getDropPointers(), effects);
            case EXPIRE_TOMBSTONES -> expireTombstones(command.getExpireTombstones(), effects);
            case EXPIRE_POSITIONS -> expirePositions(command.getExpirePositions(), effects);
            case EXPIRE_HOLDS -> holds.expireHolds(effects);
            case RESTART -> {
                if (restarts.getRepairSequence() == sequence) {
                    handoffs.cancelHandoffs();
                }
            }
            case FENCE_PEER -> fencePeer(command.getFencePeer(), effects);
            case REASSIGN -> {
                if (restarts.isRepairing()) {
                    directory.applyReassign(command.getReassign(), effects);
                }
            }
            case FINISH_REPAIR -> finishRepair(command.getFinishRepair(), effects);
            case RESTORE -> applyRestoreStep(command, effects);
            case STEP_NOT_SET -> throw new IllegalArgumentException("command at index " + index + " has no step");
        }
        effects.dependencies
                .entrySet()
                .removeIf(entry -> entry.getKey() == partition
                        || entry.getValue() <= dependencies.getOrDefault(entry.getKey(), 0L));
        dependencies.putAll(effects.dependencies);
        return effects;
    }

    /** A truck in handoff is readable on both sides: it takes no update while both have it. */
    public ReadTruckResponse readTruck(ReadTruckRequest request) {
        ByteString id = request.getTruckId();
        ReadTruckResponse.Builder response = ReadTruckResponse.newBuilder().setSequence(sequence);
        if (restoreGate.isLocked()) {
            return response.setRestoring(true).build();
        }
        int slot = trucks.findSlot(id);
        if (slot != RowTable.NO_SLOT) {
            byte[] row = trucks.getRow(slot);
            return (Rows.isTruck(row) ? response.setRow(ByteString.copyFrom(row)) : response.setAbsent(true)).build();
        }
        // A read has obtained its grant itself. The truck was absent at that moment if the grant has created none.
        if (directory.provesAbsence(id, request.getGrant()) || directory.isRevoked(id, request.getGrant())) {
            return response.setAbsent(true).build();
        }
        Redirect redirect =
                request.getDirectory() ? directory.findOwner(id, sequence, rules) : directory.findForwarding(id);
        if (redirect != null) {
            return response.setRedirect(redirect).build();
        }
        return (request.getDirectory() ? response.setAbsent(true) : response).build();
    }

    /**
     * Answers the operations of {@code batch} that need no log entry: redirects, locked trucks and lookups that hit.
     * The state need not be current: a redirect is only a hint, and a grant is safe however late it arrives.
     */
    public Screening screenBatch(UpdateBatch batch) {
        return batchExecutor.screenBatch(batch);
    }

    public List<Ownership> findOwnedTrucks(List<ByteString> ids) {
        List<Ownership> owned = new ArrayList<>();
        for (ByteString id : ids) {
            int slot = trucks.findSlot(id);
            if (slot != RowTable.NO_SLOT) {
                owned.add(Ownership.newBuilder()
                        .setTruckId(id)
                        .setOwnershipNumber(trucks.getOwnershipNumber(slot))
                        .setOwner(partition)
                        .build());
            }
        }
        return owned;
    }

    /** Returns the index of the last applied command. */
    public long getSequence() {
        return sequence;
    }

    /** Returns the format of the entry that is being applied, or else of the last one. It decides which rules apply. */
    public int getFormatVersion() {
        return restarts.getFormatVersion();
    }

    /** Returns a replicated clock that never runs faster than real time, whatever the nodes' wall clocks do. */
    public long getAgeMs() {
        return ageMs;
    }

    public PositionExpiry createPositionExpiry(long ttlMs) {
        return new PositionExpiry(ageMs, ttlMs, getFormatVersion());
    }

    public TombstoneExpiry createTombstoneExpiry(long retentionMs) {
        return new TombstoneExpiry(ageMs, retentionMs);
    }

    public int getPartition() {
        return partition;
    }

    public Directory getDirectory() {
        return directory;
    }

    /** Returns a bound on the {@code first_sent_at_ms} of the executed updates of this partition's trucks and freed rows. */
    public long getNewestSendTimeMs() {
        return Math.max(writers.getNewestSendTimeMs(), directory.getWriterWatermarkMs());
    }

    public long getMinVersion() {
        return minVersion;
    }

    /** Gives every later change of this partition at least {@code version}, to skip the versions of a lost history. */
    public void raiseMinVersion(long version) {
        minVersion = Math.max(minVersion, version);
    }

    /** Returns the trucks and tombstones that this partition owns. */
    public RowTable getTrucks() {
        return trucks;
    }

    public RowTable getPointers() {
        return pointers;
    }

    /** Returns an estimate of the heap usage. */
    public long getByteCount() {
        return trucks.getByteCount()
                + pointers.getByteCount()
                + writers.getByteCount()
                + rules.getByteCount()
                + holds.getByteCount();
    }

    public Writers getWriters() {
        return writers;
    }

    public Holds getHolds() {
        return holds;
    }

    public Handoffs getHandoffs() {
        return handoffs;
    }

    public Restarts getRestarts() {
        return restarts;
    }

    public RestoreGate getRestoreGate() {
        return restoreGate;
    }

    public Map<Integer, Long> copyDependencies() {
        return Map.copyOf(dependencies);
    }

    FormatRules getRules() {
        return rules;
    }

    SnapshotHeader createHeader() {
        SnapshotHeader.Builder header = SnapshotHeader.newBuilder()
                .setSequence(sequence)
                .setAgeMs(ageMs)
                .setMinVersion(minVersion)
                .setTruckRowCount(trucks.getRowCount())
                .setFreeTruckSlots(ByteString.copyFrom(trucks.findFreeSlots().toByteArray()))
                .setPointerRowCount(pointers.getRowCount())
                .putAllDependencies(dependencies);
        directory.saveTo(header);
        handoffs.saveTo(header);
        sessions.saveTo(header);
        header.addAllWriters(writers.copyStates(ageMs)).setWriterWatermarkMs(writers.getWatermarkMs());
        rules.saveTo(header);
        holds.saveTo(header);
        restarts.saveTo(header);
        if (!restoreGate.getState().equals(RestoreState.getDefaultInstance())) {
            header.setRestore(restoreGate.getState());
        }
        return header.build();
    }

    void restoreFrom(SnapshotHeader header) {
        sequence = header.getSequence();
        ageMs = header.getAgeMs();
        minVersion = header.getMinVersion();
        dependencies.putAll(header.getDependenciesMap());
        directory.restoreFrom(header);
        handoffs.restoreFrom(header);
        sessions.restoreFrom(header);
        writers.mergeStates(header.getWritersList(), ageMs);
        writers.raiseWatermark(header.getWriterWatermarkMs());
        rules.restoreFrom(header);
        holds.restoreFrom(header);
        restarts.restoreFrom(header);
        restoreGate.setState(header.getRestore());
    }

    private void applyRestoreStep(Command command, Effects effects) {
        RestoreStep step = command.getRestore();
        // A truck that was created after the cut may have left for a partition that is already locked.
        boolean isEmpty = trucks.getRowCount() == 0
                && handoffs.listOutgoing().stream()
                        .allMatch(handoff -> handoff.getFreezeSequence() <= step.getEmptySequence());
        boolean isVersion8 = getFormatVersion() >= VersionRange.VERSION_8;
        // A recovery since the step's cut may have lost rows that were counted.
        boolean isRefused = isVersion8
                ? step.getKind() == RestoreStep.Kind.FINISH
                        && restarts.getRecoverySequence(partition) > step.getEmptySequence()
                : step.getKind() == RestoreStep.Kind.RESUME;
        if (isRefused || !restoreGate.applyStep(step, isEmpty, sequence)) {
            effects.refusal = "partition %d refuses the step %s of a restore".formatted(partition, step.getKind());
        } else if (step.getKind() != RestoreStep.Kind.UNLOCK) {
            long watermarkMs = step.hasWriterWatermarkMs() ? step.getWriterWatermarkMs() : command.getTimeMs();
            writers.raiseWatermark(watermarkMs);
            if (isVersion8) {
                // Grants carry it to the partitions that are added later.
                directory.raiseWriterWatermark(watermarkMs);
            }
            if (step.hasForgottenTimeMs()) {
                directory.raiseForgottenTime(step.getForgottenTimeMs());
            }
            if (step.getKind() != RestoreStep.Kind.PREPARE) {
                raiseMinVersion(RestoredRows.computeUnusedVersion(command));
            }
        }
    }

    /** A directory's own repair finds the same owners as that of the source. */
    private void relocateTrucks(Relocate relocate, Effects effects) {
        if (relocate.getSourceSequence() < restarts.getFencedSequence(relocate.getSource())) {
            effects.refusal = "a repair has outdated the pointers of partition %d at sequence %d"
                    .formatted(relocate.getSource(), relocate.getSourceSequence());
        } else if (!restarts.isRepairing()) {
            directory.applyRelocate(relocate, getFormatVersion() >= VersionRange.VERSION_8, effects);
        }
    }

    private void dropPointers(DropPointers drop, Effects effects) {
        directory.applyDropPointers(drop);
        for (Ownership truck : drop.getUnusedGrantsList()) {
            // The next owner would lack the ended ids.
            if (!restarts.isRepairing() && !holds.hasEndedIds(truck.getTruckId())) {
                directory.revokeGrant(truck, effects);
            }
        }
    }

    private void fencePeer(FencePeer fence, Effects effects) {
        if (restarts.recordFence(fence.getPeer(), fence.getRepairSequence())) {
            if (fence.getPeer() != partition) {
                handoffs.fenceTarget(fence.getPeer(), sequence);
                handoffs.fenceSource(fence.getPeer(), fence.getRepairSequence());
            }
            directory.fenceGrants(fence.getPeer(), fence.getRepairSequence());
            // The unlocked trucks take updates, so no later cut may hold the peer's lost copies.
            effects.addDependency(fence.getPeer(), fence.getRepairSequence());
        }
    }

    private void finishRepair(FinishRepair finish, Effects effects) {
        if (restarts.isRepairing()) {
            for (PeerPosition peer : finish.getPeersList()) {
                restarts.recordFence(peer.getPartition(), peer.getSequence());
                handoffs.fenceSource(peer.getPartition(), peer.getEndedFreezeSequence());
                directory.fenceGrants(peer.getPartition(), peer.getSequence());
                effects.addDependency(peer.getPartition(), peer.getSequence());
            }
            restarts.finishRepair();
        }
    }

    void raiseVersion(byte[] changedRow) {
        Rows.setVersion(changedRow, Math.max(Rows.getVersion(changedRow), minVersion));
    }

    /** The leader's scan is only a proposal: a position update may have been committed since. */
    private void expirePositions(ExpirePositions command, Effects effects) {
        for (Ownership truck : command.getTrucksList()) {
            int slot = trucks.findSlotAtOwnershipNumber(truck);
            if (slot != RowTable.NO_SLOT && !handoffs.isLocked(slot)) {
                expireIfDue(slot, command.getTtlMs(), effects);
            }
        }
    }

    void expireIfDue(int slot, long ttlMs, Effects effects) {
        byte[] row = trucks.getRow(slot);
        if (rules.isPositionDue(row, ttlMs)) {
            byte[] expiredRow = PositionExpiry.markExpired(row);
            raiseVersion(expiredRow);
            trucks.replaceRow(slot, expiredRow);
            effects.addUpdate(slot, row, expiredRow);
        }
    }

    private void expireTombstones(ExpireTombstones expiry, Effects effects) {
        for (Ownership truck : expiry.getTrucksList()) {
            int slot = trucks.findSlotAtOwnershipNumber(truck);
            if (slot != RowTable.NO_SLOT
                    && !handoffs.isLocked(slot)
                    && !restoreGate.isLocked()
                    && !holds.retainsRow(slot)) {
                directory.expireTombstone(slot, rules, effects);
            }
        }
    }
}
