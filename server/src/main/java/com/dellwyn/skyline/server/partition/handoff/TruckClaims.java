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
    private static final Comparator<Ownership> EPOCH_ORDER =
            Comparator.comparingInt(Ownership::getEpoch).thenComparingInt(Ownership::getOwner);

    boolean hasRow(int partition) {
        return rows.stream().anyMatch(row -> row.getOwner() == partition);
    }

    /** Two served rows are a handoff. Returns its source, which stays a valid owner if the handoff is cancelled. */
    Optional<Ownership> findServedRow() {
        return rows.stream().filter(this::hasServingOwner).min(EPOCH_ORDER);
    }

    /** Returns the truck's owner and epoch after the repair. Partitions that repair at the same time agree on it. */
    Optional<Ownership> selectOwner() {
        return findServedRow()
                .or(this::findValidGrant)
                .or(() -> (rows.isEmpty() ? pointers.values() : rows)
                        .stream().max(EPOCH_ORDER).map(this::raiseEpoch));
    }

    /** Returns the directory's entry if it is newer than every row, and lets a partition create the truck at any time. */
    private Optional<Ownership> findValidGrant() {
        return Optional.ofNullable(pointers.get(directory))
                .filter(entry -> !repairingPartitions.contains(directory)
                        && hasServingOwner(entry)
                        && pointers.getOrDefault(entry.getOwner(), entry).getEpoch() <= entry.getEpoch()
                        && rows.stream().allMatch(row -> row.getEpoch() < entry.getEpoch()));
    }

    private boolean hasServingOwner(Ownership claim) {
        return !repairingPartitions.contains(claim.getOwner());
    }

    /** Returns {@code owner} with an epoch that no remaining pointer to another partition can supersede. */
    private Ownership raiseEpoch(Ownership owner) {
        return owner.toBuilder()
                .setEpoch(pointers.values().stream()
                        .mapToInt(pointer -> pointer.getEpoch() + (pointer.getOwner() == owner.getOwner() ? 0 : 1))
                        .reduce(owner.getEpoch(), Math::max))
                .build();
    }
}
