package com.dellwyn.skyline.server.partition.state;

import com.dellwyn.skyline.server.proto.partition.DirectoryState;
import com.dellwyn.skyline.server.proto.partition.DropPointers;
import com.dellwyn.skyline.server.proto.partition.Grant;
import com.dellwyn.skyline.server.proto.partition.Ownership;
import com.dellwyn.skyline.server.proto.partition.Reassign;
import com.dellwyn.skyline.server.proto.partition.Redirect;
import com.dellwyn.skyline.server.proto.partition.Relocate;
import com.dellwyn.skyline.server.proto.partition.SnapshotHeader;
import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a partition knows about trucks that it does not own: directory entries and forwarding pointers, which are the
 * same kind of row.
 *
 * <p>Invariant: a truck is created only under a grant, and a grant creates at most one truck. After the creation the
 * partition has a row or a pointer with at least the grant's ownership number, until it raises its fence above the grant.
 */
public final class Directory {
    /** The stored age that marks the pointer of a registration. Its owner may not have created the truck. */
    private static final long REGISTRATION_AGE_MS = Long.MAX_VALUE;

    /** The stored age that marks the pointer of a revoked grant, which is due for deletion at once. */
    public static final long REVOCATION_AGE_MS = -Rows.MAX_TIME_MS;

    private final int partition;
    private final RowTable trucks;
    private final RowTable pointers;
    private final Map<Integer, Long> grantFences = new TreeMap<>();
    private int ownershipNumberFloor;
    private long versionFloor;
    private long expirySequence;
    private long writerWatermarkMs;
    private long forgottenTimeMs = Rows.NEVER_MS;

    /** Not replicated, and only a hint for the leader's scans. */
    private long unusedGrantCount;

    Directory(int partition, RowTable trucks, RowTable pointers) {
        this.partition = partition;
        this.trucks = trucks;
        this.pointers = pointers;
    }

    /** As the directory of {@code id} at {@code sequence}, returns its owner with a grant, or null without an entry. */
    @Nullable
    Redirect findOwner(ByteString id, long sequence, FormatRules rules) {
        int slot = trucks.findSlot(id);
        if (slot != RowTable.NO_SLOT) {
            return createGrant(id, partition, trucks.getOwnershipNumber(slot), sequence, rules);
        }
        slot = pointers.findSlot(id);
        return slot == RowTable.NO_SLOT
                ? null
                : createGrant(
                        id, Rows.getOwner(pointers.getRow(slot)), pointers.getOwnershipNumber(slot), sequence, rules);
    }

    Redirect registerOwner(ByteString id, int firstOwner, FormatRules rules, Effects effects) {
        int owner = rules.selectFirstOwner(id, firstOwner);
        pointers.putRow(id, Rows.createPointer(id, owner, REGISTRATION_AGE_MS), ownershipNumberFloor + 1);
        return createGrant(id, owner, ownershipNumberFloor + 1, effects.sequence, rules);
    }

    /** Returns whether {@code grant} proves that {@code id}, which has no row here, exists nowhere. */
    boolean provesAbsence(ByteString id, Grant grant) {
        if (grant.getOwnershipNumber() == 0
                || grant.getSequence() < grantFences.getOrDefault(grant.getDirectory(), 0L)) {
            return false;
        }
        int slot = pointers.findSlot(id);
        return slot == RowTable.NO_SLOT
                || pointers.getOwnershipNumber(slot) < grant.getOwnershipNumber()
                || (pointers.getOwnershipNumber(slot) == grant.getOwnershipNumber()
                        && Rows.getOwner(pointers.getRow(slot)) == partition);
    }

    /**
     * Returns a partition that has owned {@code id} since this one, without a grant, or null. The ownership numbers along such
     * pointers rise, so they form no cycle. A registration is not followed: its owner may have an older pointer.
     */
    @Nullable
    Redirect findForwarding(ByteString id) {
        int slot = pointers.findSlot(id);
        if (slot == RowTable.NO_SLOT
                || Rows.getPointerAgeMs(pointers.getRow(slot)) == REGISTRATION_AGE_MS
                || Rows.getOwner(pointers.getRow(slot)) == partition) {
            return null;
        }
        return Redirect.newBuilder()
                .setOwner(Rows.getOwner(pointers.getRow(slot)))
                .build();
    }

    /** {@code skipsFreedNumbers} is set since format 8. */
    void applyRelocate(Relocate relocate, boolean skipsFreedNumbers, Effects effects) {
        for (Ownership truck : relocate.getTrucksList()) {
            ByteString id = truck.getTruckId();
            int slot = pointers.findSlot(id);
            if (slot == RowTable.NO_SLOT
                    ? !relocate.getRepair() || trucks.findSlot(id) != RowTable.NO_SLOT
                    : pointers.getOwnershipNumber(slot) >= truck.getOwnershipNumber()) {
                continue;
            }
            if (skipsFreedNumbers && slot == RowTable.NO_SLOT && truck.getOwnershipNumber() <= ownershipNumberFloor) {
                // A delayed relocation from before the entry was freed must not supersede the new one.
                pointers.putRow(
                        id, Rows.createPointer(id, truck.getOwner(), REGISTRATION_AGE_MS), ownershipNumberFloor + 1);
            } else {
                replaceWithPointer(truck, effects.ageMs, effects);
            }
            unusedGrantCount += truck.getOwner() == partition ? 1 : 0;
        }
    }

    void applyReassign(Reassign reassign, Effects effects) {
        for (Ownership truck : reassign.getTrucksList()) {
            int slot = trucks.findSlot(truck.getTruckId());
            if (truck.getOwner() != partition) {
                replaceWithPointer(truck, effects.ageMs, effects);
            } else if (slot != RowTable.NO_SLOT) {
                trucks.putRow(truck.getTruckId(), trucks.getRow(slot), truck.getOwnershipNumber());
            }
        }
        reassign.getLostTrucksList().forEach(truck -> replaceWithPointer(truck, REGISTRATION_AGE_MS, effects));
    }

    /** Refuses the grants that {@code directory} issued before {@code sequence}. */
    void fenceGrants(int directory, long sequence) {
        grantFences.merge(directory, sequence, Math::max);
    }

    private void replaceWithPointer(Ownership truck, long ageMs, Effects effects) {
        ByteString id = truck.getTruckId();
        int slot = trucks.findSlot(id);
        if (slot != RowTable.NO_SLOT) {
            effects.addSlotChange(slot, trucks.getRow(slot), null);
            trucks.removeRow(id);
        }
        pointers.putRow(id, Rows.createPointer(id, truck.getOwner(), ageMs), truck.getOwnershipNumber());
    }

    void applyDropPointers(DropPointers drop) {
        drop.getRelocateSequencesMap().forEach(this::fenceGrants);
        for (Ownership truck : drop.getTrucksList()) {
            if (pointers.findSlotAtOwnershipNumber(truck) != RowTable.NO_SLOT) {
                pointers.removeRow(truck.getTruckId());
            }
        }
    }

    /** Frees the row in {@code slot} if it is a tombstone past retention. This must be the truck's directory. */
    void expireTombstone(int slot, FormatRules rules, Effects effects) {
        byte[] row = trucks.getRow(slot);
        byte[] remainingRow = rules.expireTombstone(row);
        if (remainingRow != null) {
            trucks.replaceRow(slot, remainingRow);
            return;
        }
        ownershipNumberFloor = Math.max(ownershipNumberFloor, trucks.getOwnershipNumber(slot));
        versionFloor = Math.max(versionFloor, Rows.getVersion(row));
        expirySequence = effects.sequence;
        grantFences.put(partition, effects.sequence);
        trucks.removeRow(Rows.getId(row));
    }

    /** Deletes the registration of {@code id} with this directory as its owner, unless the truck has been created. */
    void dropOwnRegistration(ByteString id, Effects effects) {
        int slot = pointers.findSlot(id);
        if (slot != RowTable.NO_SLOT
                && Rows.getPointerAgeMs(pointers.getRow(slot)) == REGISTRATION_AGE_MS
                && Rows.getOwner(pointers.getRow(slot)) == partition) {
            dropEntry(id, slot, effects);
        }
    }

    /** Records that {@code grant}, which proves absence, has created no truck. It stays valid. */
    void markUnusedGrant(ByteString id, Grant grant, long ageMs) {
        if (grant.getDirectory() != partition) {
            pointers.putRow(id, Rows.createPointer(id, partition, ageMs), grant.getOwnershipNumber());
        }
        unusedGrantCount++;
    }

    /** Returns a number that changes whenever this partition gets a pointer to itself that a leader should collect. */
    public long getUnusedGrantCount() {
        return unusedGrantCount;
    }

    /**
     * Ends the grant of {@code truck}, whose {@code owner} is its directory, if it is still unused. For another directory that is
     * like a handoff of the truck to it.
     */
    void revokeGrant(Ownership truck, Effects effects) {
        ByteString id = truck.getTruckId();
        int slot = pointers.findSlotAtOwnershipNumber(truck);
        if (slot == RowTable.NO_SLOT || Rows.getOwner(pointers.getRow(slot)) != partition) {
            return;
        }
        if (truck.getOwner() == partition) {
            dropEntry(id, slot, effects);
        } else {
            pointers.putRow(
                    id, Rows.createPointer(id, truck.getOwner(), REVOCATION_AGE_MS), truck.getOwnershipNumber() + 1);
        }
    }

    boolean isRevoked(ByteString id, Grant grant) {
        int slot = pointers.findSlot(id);
        return slot != RowTable.NO_SLOT
                && Rows.getPointerAgeMs(pointers.getRow(slot)) == REVOCATION_AGE_MS
                && pointers.getOwnershipNumber(slot) == grant.getOwnershipNumber() + 1;
    }

    private void dropEntry(ByteString id, int slot, Effects effects) {
        ownershipNumberFloor = Math.max(ownershipNumberFloor, pointers.getOwnershipNumber(slot));
        grantFences.put(partition, effects.sequence);
        pointers.removeRow(id);
    }

    /** Gives the freed truck {@code id} a row with its removal again, unless it has been created since. */
    public void storeRemoval(ByteString id, long removalMs, long ageMs) {
        int slot = pointers.findSlot(id);
        if (trucks.findSlot(id) != RowTable.NO_SLOT
                || (slot != RowTable.NO_SLOT && Rows.getOwner(pointers.getRow(slot)) != partition)) {
            return;
        }
        Grant grant = Grant.newBuilder()
                .setVersionFloor(versionFloor)
                .setExpiredRemovalMs(removalMs)
                .build();
        // The floor is at least the ownership number of the freed row, and below that of every later registration.
        int ownershipNumber = slot == RowTable.NO_SLOT ? ownershipNumberFloor : pointers.getOwnershipNumber(slot);
        trucks.putRow(id, CurrentRules.createGrantedRow(id, grant, ageMs), ownershipNumber);
        pointers.removeRow(id);
    }

    /**
     * Returns a bound on the times of the freed rows of this directory, and of the earlier rows of this partition's trucks, or
     * {@link Rows#NEVER_MS}. A backup's row that is no newer may be outdated. Grants, adoptions and backups carry it on.
     */
    public long getForgottenTimeMs() {
        return forgottenTimeMs;
    }

    public void raiseForgottenTime(long timeMs) {
        forgottenTimeMs = Math.max(forgottenTimeMs, timeMs);
    }

    long getWriterWatermarkMs() {
        return writerWatermarkMs;
    }

    /** Makes the next owners of new trucks refuse every attempt that was first sent up to {@code sentAtMs}. */
    public void raiseWriterWatermark(long sentAtMs) {
        writerWatermarkMs = Math.max(writerWatermarkMs, sentAtMs);
    }

    void saveTo(SnapshotHeader.Builder header) {
        header.getDirectoryBuilder()
                .setOwnershipNumberFloor(ownershipNumberFloor)
                .setVersionFloor(versionFloor)
                .setExpirySequence(expirySequence)
                .setWriterWatermarkMs(writerWatermarkMs)
                .putAllGrantFences(grantFences);
        if (forgottenTimeMs != Rows.NEVER_MS) {
            header.getDirectoryBuilder().setForgottenTimeMs(forgottenTimeMs);
        }
    }

    void restoreFrom(SnapshotHeader header) {
        DirectoryState state = header.getDirectory();
        ownershipNumberFloor = state.getOwnershipNumberFloor();
        versionFloor = state.getVersionFloor();
        expirySequence = state.getExpirySequence();
        writerWatermarkMs = state.getWriterWatermarkMs();
        forgottenTimeMs = state.hasForgottenTimeMs() ? state.getForgottenTimeMs() : Rows.NEVER_MS;
        grantFences.putAll(state.getGrantFencesMap());
    }

    private Redirect createGrant(ByteString id, int owner, int ownershipNumber, long sequence, FormatRules rules) {
        Grant.Builder grant = Grant.newBuilder()
                .setDirectory(partition)
                .setSequence(sequence)
                .setOwnershipNumber(ownershipNumber)
                .setVersionFloor(versionFloor)
                .setExpirySequence(expirySequence)
                .setWriterWatermarkMs(writerWatermarkMs);
        rules.addToGrant(id, grant);
        return Redirect.newBuilder().setOwner(owner).setGrant(grant).build();
    }
}
