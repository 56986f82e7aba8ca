package com.dellwyn.skyline.server.partition.handoff;

import com.dellwyn.skyline.server.proto.partition.Ownership;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * What all partitions store about the ownership of one truck.
 *
 * @param repairingPartitions those whose rows may be outdated copies. The others serve.
 * @param pointers by the partition that stores each
 */
record TruckClaims(
        int directory, Set<Integer> repairingPartitions, List<Ownership> rows, Map<Integer, Ownership> pointers) {
    private static final Comparator<Ownership> OWNERSHIP_NUMBER_ORDER =
            Comparator.comparingInt(Ownership::getOwnershipNumber).thenComparingInt(Ownership::getOwner);

    boolean hasRow(int partition) {
        return rows.stream().anyMatch(row -> row.getOwner() == partition);
    }

    /** Returns whether the directory serves, and has yet to name {@code owner}, which has a row. */
    boolean lacksEntry(Ownership owner) {
        return hasRow(owner.getOwner())
                && !repairingPartitions.contains(directory)
                && !owner.equals(pointers.get(directory));
    }

    /** Two served rows are a handoff. Returns its source, which stays a valid owner if the handoff is cancelled. */
    Optional<Ownership> findServedRow() {
        return rows.stream().filter(this::hasServingOwner).min(OWNERSHIP_NUMBER_ORDER);
    }

    /** Returns the truck's owner and ownership number after the repair. Partitions that repair at the same time agree on it. */
    Optional<Ownership> selectOwner() {
        return findServedRow()
                .or(this::findValidGrant)
                .or(() -> (rows.isEmpty() ? pointers.values() : rows)
                        .stream().max(OWNERSHIP_NUMBER_ORDER).map(this::raiseOwnershipNumber));
    }

    /** Returns the directory's entry if it is newer than every row, and lets a partition create the truck at any time. */
    private Optional<Ownership> findValidGrant() {
        return Optional.ofNullable(pointers.get(directory))
                .filter(entry -> !repairingPartitions.contains(directory)
                        && hasServingOwner(entry)
                        && pointers.getOrDefault(entry.getOwner(), entry).getOwnershipNumber()
                                <= entry.getOwnershipNumber()
                        && rows.stream().allMatch(row -> row.getOwnershipNumber() < entry.getOwnershipNumber()));
    }

    private boolean hasServingOwner(Ownership claim) {
        return !repairingPartitions.contains(claim.getOwner());
    }

    /** Returns {@code owner} with an ownership number that no remaining pointer to another partition can supersede. */
    private Ownership raiseOwnershipNumber(Ownership owner) {
        return owner.toBuilder()
                .setOwnershipNumber(pointers.values().stream()
                        .mapToInt(pointer ->
                                pointer.getOwnershipNumber() + (pointer.getOwner() == owner.getOwner() ? 0 : 1))
                        .reduce(owner.getOwnershipNumber(), Math::max))
                .build();
    }
}
