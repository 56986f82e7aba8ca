package com.dellwyn.skyline.server.partition.state;

import com.dellwyn.skyline.server.partition.state.FormatRules.RowChange;
import com.dellwyn.skyline.server.proto.partition.BatchResult;
import com.dellwyn.skyline.server.proto.partition.Command;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.dellwyn.skyline.server.proto.partition.Grant;
import com.dellwyn.skyline.server.proto.partition.HoldRefusal;
import com.dellwyn.skyline.server.proto.partition.Operation;
import com.dellwyn.skyline.server.proto.partition.Outcome;
import com.dellwyn.skyline.server.proto.partition.Redirect;
import com.dellwyn.skyline.server.proto.partition.Screening;
import com.dellwyn.skyline.server.proto.partition.UpdateBatch;
import com.dellwyn.skyline.server.proto.partition.UpdateId;
import com.dellwyn.skyline.server.runtime.VersionRange;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Executes the batches of gateways on one {@link PartitionState}: updates, holds and lookups in the directory. */
final class BatchExecutor {
    private final PartitionState state;
    private final RowTable trucks;
    private final Writers writers;
    private final Directory directory;
    private final Sessions sessions;

    BatchExecutor(PartitionState state, Sessions sessions) {
        this.state = state;
        this.sessions = sessions;
        trucks = state.getTrucks();
        writers = state.getWriters();
        directory = state.getDirectory();
    }

    void executeBatches(Command command, Effects effects) {
        trucks.prefetchRows(computeHashes(command.getUpdates().getBatchesList()));
        for (UpdateBatch batch : command.getUpdates().getBatchesList()) {
            effects.batchResults.add(
                    sessions.executeOnce(batch, effects.ageMs, () -> executeBatch(batch, command, effects)));
        }
    }

    /** See {@link PartitionState#screenBatch}. */
    Screening screenBatch(UpdateBatch batch) {
        trucks.prefetchRows(computeHashes(List.of(batch)));
        Screening.Builder screening = Screening.newBuilder();
        BatchResult.Builder result = BatchResult.newBuilder();
        for (int index = 0; index < batch.getOperationsCount(); index++) {
            Operation operation = batch.getOperations(index);
            if (operation.getUpdatesCount() > 0
                    ? refuseUpdates(operation, trucks.findSlot(operation.getTruckId()), result)
                    : answerLookup(operation, result)) {
                screening.addOperationIndices(index);
            }
        }
        return screening.setResult(result).build();
    }

    private BatchResult executeBatch(UpdateBatch batch, Command command, Effects effects) {
        BatchResult.Builder result = BatchResult.newBuilder()
                .setNumber(batch.getNumber())
                .setSequence(state.getSequence())
                .setRestoring(state.getRestoreGate().isLocked());
        for (Operation operation : batch.getOperationsList()) {
            if (operation.getUpdatesCount() > 0) {
                executeUpdates(operation, batch.getForbidsGrowth(), command, result, effects);
            } else if (operation.getTruckId().isEmpty()) {
                result.addOutcomes(Outcome.WITHDRAWN);
            } else if (!answerLookup(operation, result)) {
                if (operation.hasFirstOwner() && batch.getForbidsGrowth()) {
                    result.addOutcomes(Outcome.NO_MEMORY);
                    continue;
                }
                addRedirect(
                        result,
                        operation.hasFirstOwner()
                                ? directory.registerOwner(
                                        operation.getTruckId(), operation.getFirstOwner(), state.getRules(), effects)
                                : null,
                        Outcome.NOT_REGISTERED);
            }
        }
        state.getRules().finishResult(result);
        return result.build();
    }

    /** Adds an outcome and returns true if the directory has an entry for the truck. */
    private boolean answerLookup(Operation operation, BatchResult.Builder result) {
        Redirect redirect = directory.findOwner(operation.getTruckId(), state.getSequence(), state.getRules());
        if (redirect != null) {
            result.addOutcomes(Outcome.REDIRECTED).addRedirects(redirect);
        }
        return redirect != null;
    }

    /** Adds an outcome and returns true if this partition cannot now update the truck in {@code slot}. */
    private boolean refuseUpdates(Operation operation, int slot, BatchResult.Builder result) {
        if (!state.getRestoreGate()
                .admitsUpdate(operation.getUpdates(0).getRestored().getRestoreId())) {
            result.addOutcomes(Outcome.RESTORING);
            return true;
        }
        if (slot == RowTable.NO_SLOT && !directory.provesAbsence(operation.getTruckId(), operation.getGrant())) {
            addRedirect(result, directory.findForwarding(operation.getTruckId()), Outcome.NOT_OWNER);
            return true;
        }
        if (slot != RowTable.NO_SLOT && state.getHandoffs().isLocked(slot)) {
            result.addOutcomes(Outcome.IN_HANDOFF);
            return true;
        }
        return false;
    }

    private void executeUpdates(
            Operation operation, boolean forbidsGrowth, Command command, BatchResult.Builder result, Effects effects) {
        ByteString id = operation.getTruckId();
        Grant grant = operation.getGrant();
        int slot = trucks.findSlot(id);
        if (refuseUpdates(operation, slot, result)) {
            return;
        }
        if (operation.getUpdates(0).hasHold()) {
            HoldRefusal refusal = state.getHolds().executeCommand(operation, slot, forbidsGrowth, effects);
            if (refusal != null) {
                result.putHoldRefusals(result.getOutcomesCount(), refusal);
                markUnusedGrant(operation, slot);
            }
            result.addOutcomes(refusal == null ? Outcome.APPLIED : Outcome.HOLD_REFUSED);
            return;
        }
        byte[] row = slot == RowTable.NO_SLOT ? state.getRules().createFirstRow(id, grant) : trucks.getRow(slot);
        if (slot == RowTable.NO_SLOT) {
            writers.raiseWatermark(grant.getWriterWatermarkMs());
        }
        boolean hasAppeared = false;
        Outcome admission = Outcome.APPLIED;
        for (FieldUpdate sentUpdate : operation.getUpdatesList()) {
            FieldUpdate update = state.getRules().limitSendTime(sentUpdate);
            // A retry can apply an update with one of these outcomes. Later updates must not overtake it.
            if (admission != Outcome.NO_MEMORY
                    && admission != Outcome.SEND_TIME_REFUSED
                    && admission != Outcome.CLOCK_UNCONFIRMED) {
                admission = UpdateRules.isOfOtherCarrier(row, update)
                        ? Outcome.OTHER_CARRIER
                        : ClockRules.admitUpdate(update, command);
            }
            if (admission == Outcome.APPLIED) {
                admission =
                        forbidsGrowth && needsMemory(slot, row, update) ? Outcome.NO_MEMORY : admitUpdate(id, update);
            }
            if (admission == Outcome.SEND_TIME_REFUSED) {
                long carrierTimeMs = writers.getCarrierWatermarkMs(getCarrierHash(update)) + 1;
                result.setAcceptedSendTimeMs(
                        writers.getAcceptedSendTimeMs(Math.max(command.getTimeMs(), carrierTimeMs)));
            }
            if (admission != Outcome.APPLIED && admission != Outcome.SUPERSEDED) {
                result.addOutcomes(admission);
                continue;
            }
            RowChange change = state.getRules()
                    .decideUpdate(row, slot == RowTable.NO_SLOT, update, admission == Outcome.SUPERSEDED);
            if (change.refusal() != null) {
                result.addOutcomes(change.refusal());
                continue;
            }
            byte[] next = change.row();
            boolean isApplied = Rows.getVersion(next) != Rows.getVersion(row);
            if (isApplied && !update.hasRestored()) {
                state.raiseVersion(next);
            }
            if (next != row && slot == RowTable.NO_SLOT) {
                state.getPointers().removeRow(id);
                slot = trucks.putRow(id, next, grant.getOwnershipNumber());
                // An earlier truck with this id may have expired. A cut with the new truck must include that removal.
                effects.addDependency(grant.getDirectory(), grant.getExpirySequence());
            } else if (next != row) {
                trucks.replaceRow(slot, next);
            }
            if (isApplied) {
                effects.addUpdate(slot, row, next);
            } else if (Rows.getTimeMs(next, Field.FIXES) != Rows.getTimeMs(row, Field.FIXES)) {
                // FutureTimes has lowered a time that answers show.
                effects.addSlotChange(slot, row, next);
            }
            hasAppeared |= !Rows.isTruck(row) && Rows.isTruck(next);
            boolean expires = hasAppeared && state.getRules().isPositionDue(next, command.getPositionTtlMs());
            addOutcome(row, next, update, expires, result);
            row = next;
        }
        markUnusedGrant(operation, slot);
        if (hasAppeared) {
            // Scans skip an absent truck, so its position can be far past the TTL.
            state.expireIfDue(slot, command.getPositionTtlMs(), effects);
        }
    }

    /** Otherwise the directory would keep the registration of a refused truck for good. */
    private void markUnusedGrant(Operation operation, int slot) {
        if (slot == RowTable.NO_SLOT && state.getFormatVersion() >= VersionRange.VERSION_8) {
            directory.markUnusedGrant(operation.getTruckId(), operation.getGrant(), state.getAgeMs());
        }
    }

    /** {@code next} is the row after {@code update}. {@code expires} says that this entry is about to mark its position. */
    private static void addOutcome(
            byte[] row, byte[] next, FieldUpdate update, boolean expires, BatchResult.Builder result) {
        boolean isApplied = Rows.getVersion(next) != Rows.getVersion(row);
        if (!Rows.isTruck(next)) {
            result.putAbsences(result.getOutcomesCount(), UpdateRules.describeAbsence(next, update));
        }
        if (isApplied && UpdateRules.hasSupersededField(row, next, update)) {
            result.addPartlySupersededIndices(result.getOutcomesCount());
        }
        if (expires || Rows.hasFlag(next, Rows.EXPIRED_FLAG)) {
            result.addExpiredIndices(result.getOutcomesCount());
        }
        result.addOutcomes(isApplied ? Outcome.APPLIED : Outcome.SUPERSEDED);
    }

    private Outcome admitUpdate(ByteString id, FieldUpdate update) {
        if (!update.hasId()) {
            return Outcome.APPLIED;
        }
        long carrierHash = getCarrierHash(update);
        boolean acceptsSendTime = state.getRules().admitSendTime(update.getId())
                && update.getId().getFirstSentAtMs() > writers.getCarrierWatermarkMs(carrierHash);
        long scopeHash = getScopeHash(carrierHash);
        UpdateId updateId = CarrierWriters.scopeId(update.getId(), scopeHash);
        if (update.hasTimeMs()) {
            writers.cancelUpdates(id, updateId, scopeHash, acceptsSendTime, state.getAgeMs());
            return Outcome.APPLIED;
        }
        if (carrierHash != CarrierWriters.NO_CARRIER) {
            // An earlier attempt may have been in an entry of the other format, here or at the truck's former owner.
            UpdateId otherId =
                    scopeHash == carrierHash ? update.getId() : CarrierWriters.scopeId(update.getId(), carrierHash);
            Outcome outcome = writers.checkEarlierAttempts(id, otherId);
            if (outcome != Outcome.APPLIED) {
                return outcome;
            }
        }
        return writers.admitUpdate(id, updateId, scopeHash, acceptsSendTime, state.getAgeMs());
    }

    private static long getCarrierHash(FieldUpdate update) {
        return update.hasRequiredCarrierId()
                ? CarrierWriters.hashCarrier(update.getRequiredCarrierId())
                : CarrierWriters.NO_CARRIER;
    }

    /** Before format 8, all writers have one scope. */
    private long getScopeHash(long carrierHash) {
        return state.getFormatVersion() >= VersionRange.VERSION_8 ? carrierHash : CarrierWriters.NO_CARRIER;
    }

    private boolean needsMemory(int slot, byte[] row, FieldUpdate update) {
        long scopeHash = getScopeHash(getCarrierHash(update));
        return slot == RowTable.NO_SLOT
                || enlargesRow(row, update)
                || (update.hasId()
                        && writers.exceedsReserve(CarrierWriters.scopeId(update.getId(), scopeHash), scopeHash));
    }

    private boolean enlargesRow(byte[] row, FieldUpdate update) {
        byte[] next = state.getRules().applyUpdate(row, update);
        return next != null && next.length > row.length;
    }

    private static int[] computeHashes(List<UpdateBatch> batches) {
        IntArrayList hashes = new IntArrayList();
        for (UpdateBatch batch : batches) {
            for (Operation operation : batch.getOperationsList()) {
                hashes.add((int) TruckIds.computeHash(operation.getTruckId()));
            }
        }
        return hashes.toIntArray();
    }

    private static void addRedirect(BatchResult.Builder result, @Nullable Redirect redirect, Outcome fallback) {
        if (redirect == null) {
            result.addOutcomes(fallback);
        } else {
            result.addOutcomes(Outcome.REDIRECTED).addRedirects(redirect);
        }
    }
}
