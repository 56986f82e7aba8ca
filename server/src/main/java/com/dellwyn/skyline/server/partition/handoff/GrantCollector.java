package com.dellwyn.skyline.server.partition.handoff;

import com.dellwyn.skyline.server.partition.state.Directory;
import com.dellwyn.skyline.server.partition.state.RowRange;
import com.dellwyn.skyline.server.partition.state.RowView;
import com.dellwyn.skyline.server.partition.state.Rows;
import com.dellwyn.skyline.server.partition.state.TruckIds;
import com.dellwyn.skyline.server.proto.partition.Command;
import com.dellwyn.skyline.server.proto.partition.DropPointers;
import com.dellwyn.skyline.server.proto.partition.Ownership;
import com.dellwyn.skyline.server.runtime.VersionRange;
import com.google.common.collect.Lists;
import io.grpc.StatusRuntimeException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees the registrations of trucks that were never created, because their owner refused every update. The owner has
 * a pointer to itself for each. It first hands the ownership to the directory, which then deletes its entry. Every step is
 * safe at any time: a gateway whose grant is refused looks the truck up again.
 */
public final class GrantCollector {
    private static final Logger LOG = LoggerFactory.getLogger(GrantCollector.class);

    private final LedPartition local;
    private final RemotePartitions remotes;
    private final RowCollector rowCollector;

    /** The {@link Directory#getUnusedGrantCount} at the start of the last scan that found nothing to do. */
    private long collectedCount = -1;

    public GrantCollector(LedPartition local, RemotePartitions remotes) {
        this.local = local;
        this.remotes = remotes;
        rowCollector = new RowCollector(local, remotes);
    }

    /** Scans only if a grant may have become unused since the last call. */
    public void collectGrants(int directoryCount) {
        long unusedCount = local.readState(state -> state.getFormatVersion() < VersionRange.VERSION_8
                ? collectedCount
                : state.getDirectory().getUnusedGrantCount());
        if (unusedCount == collectedCount) {
            return;
        }
        Map<Integer, List<Ownership>> grantsByDirectory = new TreeMap<>();
        boolean hasWork = scanPointers(directoryCount, grantsByDirectory);
        for (List<Ownership> grants : grantsByDirectory.values()) {
            try {
                for (List<Ownership> batch : Lists.partition(grants, RowCollector.MAX_ROWS_PER_ENTRY)) {
                    hasWork |= revokeGrants(batch);
                }
            } catch (StatusRuntimeException exception) {
                LOG.debug("Partition {} keeps some unused grants", local.getPartition(), exception);
                hasWork = true;
            }
        }
        if (hasWork) {
            rowCollector.dropPointers(directoryCount);
        } else {
            collectedCount = unusedCount;
        }
    }

    /** Adds the unused grants to {@code grantsByDirectory}, and returns whether a directory has yet to learn of a revocation. */
    private boolean scanPointers(int directoryCount, Map<Integer, List<Ownership>> grantsByDirectory) {
        boolean hasRevokedGrant = false;
        try (RowView view = local.readState(state -> state.getPointers().openView())) {
            RowRange rows = view.getRows();
            for (int index = 0; index < rows.getSlotCount(); index++) {
                byte[] row = rows.getRow(index);
                if (row == null) {
                    continue;
                }
                hasRevokedGrant |= Rows.getPointerAgeMs(row) == Directory.REVOCATION_AGE_MS;
                if (Rows.getOwner(row) == local.getPartition()) {
                    int directory = TruckIds.findDirectory(Rows.getId(row), directoryCount);
                    grantsByDirectory
                            .computeIfAbsent(directory, _ -> new ArrayList<>())
                            .add(rows.toOwnership(index).toBuilder()
                                    .setOwner(directory)
                                    .build());
                }
            }
        }
        return hasRevokedGrant;
    }

    /** Returns whether it has committed an entry. All {@code grants} name the same directory as their next owner. */
    private boolean revokeGrants(List<Ownership> grants) {
        List<Ownership> revocable = local.readState(state -> grants.stream()
                .filter(grant -> !state.getHolds().hasEndedIds(grant.getTruckId()))
                .toList());
        if (revocable.isEmpty()) {
            return false;
        }
        int directory = revocable.getFirst().getOwner();
        if (directory != local.getPartition()) {
            // Until the directory learns of the revocation, it issues grants that are refused.
            remotes.requireQuorum(directory);
        }
        local.commitCommand(
                Command.newBuilder().setDropPointers(DropPointers.newBuilder().addAllUnusedGrants(revocable)));
        return true;
    }
}
