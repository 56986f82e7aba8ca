package com.dellwyn.skyline.server.partition.state;

import static com.google.common.base.Preconditions.checkArgument;

import com.dellwyn.skyline.server.proto.partition.Adopt;
import com.dellwyn.skyline.server.proto.partition.Command;
import com.dellwyn.skyline.server.proto.partition.Freeze;
import com.dellwyn.skyline.server.proto.partition.Handoff;
import com.dellwyn.skyline.server.proto.partition.Ownership;
import com.dellwyn.skyline.server.proto.partition.Release;
import com.dellwyn.skyline.server.proto.partition.RowList;
import com.dellwyn.skyline.server.proto.partition.Settle;
import com.dellwyn.skyline.server.proto.partition.SnapshotHeader;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The handoffs of one partition. A handoff moves a batch of trucks in four entries, each of which depends on the one
 * before: the source freezes, the target adopts, the source releases, the target settles.
 *
 * <p>An ordered pair of partitions has at most one unsettled handoff, named by its freeze sequence. Both sides keep
 * their latest one, so a repeated or delayed step changes nothing. A truck is locked from the freeze to the settlement.
 */
public final class Handoffs {
    private final RowTable trucks;
    private final RowTable pointers;
    private final Map<Integer, Handoff> outgoing = new TreeMap<>();
    private final Map<Integer, Handoff> incoming = new TreeMap<>();
    private final BitSet lockedSlots = new BitSet();

    Handoffs(RowTable trucks, RowTable pointers) {
        this.trucks = trucks;
        this.pointers = pointers;
    }

    /** Returns the latest handoff to each target. */
    public List<Handoff> listOutgoing() {
        return List.copyOf(outgoing.values());
    }

    /** Returns the latest handoff from each source. */
    public List<Handoff> listIncoming() {
        return List.copyOf(incoming.values());
    }

    /** Returns the latest handoff to {@code target}, which has freeze sequence 0 if there was none. */
    public Handoff getOutgoing(int target) {
        return outgoing.getOrDefault(target, Handoff.getDefaultInstance());
    }

    /** Returns whether {@code step}, which has the current format, is an adoption or settlement that needs no entry. */
    public boolean isApplied(Command step) {
        return (step.hasSettle() && isSettled(step.getSettle()))
                || (step.hasAdopt() && storesCopies(step.getAdopt(), ByteString::toByteArray));
    }

    private boolean isSettled(Settle settle) {
        Handoff latest = getIncoming(settle.getSource());
        return latest.getFreezeSequence() > settle.getFreezeSequence()
                || (latest.getFreezeSequence() == settle.getFreezeSequence() && latest.getReleaseSequence() > 0);
    }

    /** Returns the frozen rows of the latest handoff to {@code target}, under their next ownership number. */
    public RowList copyFrozenRows(int target) {
        RowList.Builder rows = RowList.newBuilder();
        for (ByteString id : getOutgoing(target).getTruckIdsList()) {
            int slot = trucks.findSlot(id);
            rows.addRows(UnsafeByteOperations.unsafeWrap(trucks.getRow(slot)))
                    .addOwnershipNumbers(trucks.getOwnershipNumber(slot) + 1);
        }
        return rows.build();
    }

    boolean isLocked(int slot) {
        return lockedSlots.get(slot);
    }

    void applyFreeze(Freeze freeze, Effects effects) {
        Handoff previous = getOutgoing(freeze.getTarget());
        if (previous.getFreezeSequence() != freeze.getSettledFreezeSequence() || previous.getTruckIdsCount() > 0) {
            return;
        }
        Handoff.Builder handoff =
                Handoff.newBuilder().setPeer(freeze.getTarget()).setFreezeSequence(effects.sequence);
        for (Ownership truck : freeze.getTrucksList()) {
            int slot = trucks.findSlotAtOwnershipNumber(truck);
            if (slot != RowTable.NO_SLOT && !isLocked(slot)) {
                lockedSlots.set(slot);
                handoff.addTruckIds(truck.getTruckId());
            }
        }
        if (handoff.getTruckIdsCount() > 0) {
            outgoing.put(freeze.getTarget(), handoff.build());
        }
    }

    /** Returns the ids of the adopted trucks: none if {@code adopt} is repeated or outdated. */
    List<ByteString> applyAdopt(Adopt adopt, FormatRules rules, Effects effects) {
        Function<ByteString, byte[]> decoder = stored -> rules.adoptRow(stored, adopt.getSourceAgeMs());
        if (adopt.getFreezeSequence() <= getIncoming(adopt.getSource()).getFreezeSequence()) {
            if (!storesCopies(adopt, decoder)) {
                effects.refusal = "the target does not store the trucks that partition %d froze at sequence %d"
                        .formatted(adopt.getSource(), adopt.getFreezeSequence());
            }
            return List.of();
        }
        Handoff.Builder handoff =
                Handoff.newBuilder().setPeer(adopt.getSource()).setFreezeSequence(adopt.getFreezeSequence());
        for (int index = 0; index < adopt.getTrucks().getRowsCount(); index++) {
            byte[] row = decoder.apply(adopt.getTrucks().getRows(index));
            ByteString id = Rows.getId(row);
            pointers.removeRow(id);
            int slot = trucks.putRow(id, row, adopt.getTrucks().getOwnershipNumbers(index));
            lockedSlots.set(slot);
            effects.addSlotChange(slot, null, row);
            handoff.addTruckIds(id);
        }
        incoming.put(adopt.getSource(), handoff.build());
        effects.addDependency(adopt.getSource(), adopt.getFreezeSequence());
        return handoff.getTruckIdsList();
    }

    /** Returns whether {@code adopt} repeats the unsettled adoption. Its source deletes its own copies on that basis. */
    private boolean storesCopies(Adopt adopt, Function<ByteString, byte[]> decoder) {
        Handoff latest = getIncoming(adopt.getSource());
        RowList rows = adopt.getTrucks();
        if (latest.getFreezeSequence() != adopt.getFreezeSequence()
                || latest.getTruckIdsCount() != rows.getRowsCount()) {
            return false;
        }
        return IntStream.range(0, rows.getRowsCount()).allMatch(index -> {
            int slot = trucks.findSlot(latest.getTruckIds(index));
            byte[] stored = trucks.getRow(slot);
            byte[] offered = decoder.apply(rows.getRows(index));
            Rows.setStoredAgeMs(offered, Rows.getStoredAgeMs(stored));
            Rows.setPositionAgeMs(offered, Rows.getPositionAgeMs(stored));
            return trucks.getOwnershipNumber(slot) == rows.getOwnershipNumbers(index)
                    && Arrays.equals(
                            RowExtensions.convertHoldEnd(stored, _ -> 0),
                            RowExtensions.convertHoldEnd(offered, _ -> 0));
        });
    }

    /** Returns the ids of the released trucks: none if {@code release} is repeated or outdated. */
    List<ByteString> applyRelease(Release release, Effects effects) {
        Handoff handoff = getOutgoing(release.getTarget());
        if (handoff.getFreezeSequence() != release.getFreezeSequence() || handoff.getTruckIdsCount() == 0) {
            return List.of();
        }
        for (ByteString id : handoff.getTruckIdsList()) {
            int slot = trucks.findSlot(id);
            pointers.putRow(
                    id,
                    Rows.createPointer(id, release.getTarget(), effects.ageMs),
                    trucks.getOwnershipNumber(slot) + 1);
            effects.addSlotChange(slot, trucks.getRow(slot), null);
            lockedSlots.clear(slot);
            trucks.removeRow(id);
        }
        outgoing.put(release.getTarget(), markReleased(handoff, effects.sequence));
        effects.addDependency(release.getTarget(), release.getAdoptSequence());
        return handoff.getTruckIdsList();
    }

    void applySettle(Settle settle, Effects effects) {
        Handoff handoff = getIncoming(settle.getSource());
        if (handoff.getFreezeSequence() != settle.getFreezeSequence() || handoff.getTruckIdsCount() == 0) {
            return;
        }
        unlockTrucks(handoff);
        incoming.put(settle.getSource(), markReleased(handoff, settle.getReleaseSequence()));
        effects.addDependency(settle.getSource(), settle.getReleaseSequence());
    }

    /** Unlocks every truck, and forgets every handoff. */
    void cancelHandoffs() {
        outgoing.clear();
        incoming.clear();
        lockedSlots.clear();
    }

    /** Keeps the trucks that are frozen for {@code target}. The next freeze for it must follow a new settlement. */
    void fenceTarget(int target, long sequence) {
        endHandoff(outgoing, target, sequence);
    }

    /** Keeps the trucks that were adopted from {@code source}, and refuses its freezes up to {@code freezeSequence}. */
    void fenceSource(int source, long freezeSequence) {
        endHandoff(incoming, source, freezeSequence);
    }

    private void endHandoff(Map<Integer, Handoff> handoffs, int peer, long sequence) {
        Handoff latest = handoffs.getOrDefault(peer, Handoff.getDefaultInstance());
        long endSequence = Math.max(sequence, latest.getFreezeSequence());
        unlockTrucks(latest);
        handoffs.put(
                peer,
                Handoff.newBuilder()
                        .setPeer(peer)
                        .setFreezeSequence(endSequence)
                        .setReleaseSequence(endSequence)
                        .build());
    }

    private void unlockTrucks(Handoff handoff) {
        handoff.getTruckIdsList().forEach(id -> lockedSlots.clear(trucks.findSlot(id)));
    }

    void saveTo(SnapshotHeader.Builder header) {
        header.addAllOutgoing(outgoing.values()).addAllIncoming(incoming.values());
    }

    /** The truck table must already be restored. */
    void restoreFrom(SnapshotHeader header) {
        header.getOutgoingList().forEach(handoff -> restoreHandoff(outgoing, handoff));
        header.getIncomingList().forEach(handoff -> restoreHandoff(incoming, handoff));
    }

    private void restoreHandoff(Map<Integer, Handoff> handoffs, Handoff handoff) {
        handoffs.put(handoff.getPeer(), handoff);
        for (ByteString id : handoff.getTruckIdsList()) {
            int slot = trucks.findSlot(id);
            checkArgument(slot != RowTable.NO_SLOT, "snapshot has no row for truck %s in handoff", id.toStringUtf8());
            lockedSlots.set(slot);
        }
    }

    private Handoff getIncoming(int source) {
        return incoming.getOrDefault(source, Handoff.getDefaultInstance());
    }

    private static Handoff markReleased(Handoff handoff, long releaseSequence) {
        return handoff.toBuilder()
                .clearTruckIds()
                .setReleaseSequence(releaseSequence)
                .build();
    }
}
