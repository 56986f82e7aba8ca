package com.dellwyn.skyline.server.partition.migration;

import static com.google.common.base.Preconditions.checkArgument;

import com.dellwyn.skyline.server.partition.state.Formats;
import com.dellwyn.skyline.server.partition.state.PartitionState;
import com.dellwyn.skyline.server.partition.state.Snapshots;
import com.dellwyn.skyline.server.proto.partition.Command;
import com.dellwyn.skyline.server.proto.partition.SnapshotHeader;
import com.dellwyn.skyline.server.runtime.VersionRange;
import java.util.List;

/** Opens the stored data of a partition in any format. Every method throws IllegalArgumentException for malformed input. */
public final class Migration {
    private Migration() {}

    /** Returns an empty state that applies a log of any format. */
    public static PartitionState createState(int partition) {
        return new PartitionState(partition, FrozenRules::new);
    }

    public static PartitionState restoreState(int partition, List<byte[]> chunks) {
        return restoreState(partition, chunks, VersionRange.BUILD.max());
    }

    public static PartitionState restoreState(int partition, List<byte[]> chunks, int maxVersion) {
        SnapshotHeader header = Snapshots.parseHeader(partition, chunks, maxVersion);
        int version = header.getFormatVersion();
        return version > FrozenRules.LAST_VERSION
                ? Snapshots.restoreState(partition, chunks, maxVersion)
                : Snapshots.restoreState(
                        createState(partition),
                        header,
                        chunks,
                        rows -> Formats.checkRows(rows, LegacyRows.getTrailerBytes(version)),
                        row -> LegacyRows.readRow(row, version));
    }

    public static Command parseCommand(byte[] entry) {
        return parseCommand(entry, VersionRange.BUILD.max());
    }

    public static Command parseCommand(byte[] entry, int maxVersion) {
        Command command = Formats.parseCommand(entry, maxVersion);
        if (command.getFormatVersion() <= FrozenRules.LAST_VERSION) {
            checkArgument(
                    command.getUpdates().getBatchesList().stream()
                            .flatMap(batch -> batch.getOperationsList().stream())
                            .flatMap(operation -> operation.getUpdatesList().stream())
                            .noneMatch(update -> update.hasHold() || update.hasCarrierId() || update.hasTags()),
                    "log entry of format_version %s has a hold, a carrier or tags",
                    command.getFormatVersion());
            Formats.checkRows(command.getAdopt().getTrucks(), LegacyRows.getTrailerBytes(command.getFormatVersion()));
        }
        return command;
    }
}
