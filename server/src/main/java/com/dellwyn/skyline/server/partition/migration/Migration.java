package com.dellwyn.skyline.server.partition.migration;

import static com.google.common.base.Preconditions.checkArgument;

import com.dellwyn.skyline.server.partition.state.Formats;
import com.dellwyn.skyline.server.partition.state.PartitionState;
import com.dellwyn.skyline.server.partition.state.Snapshots;
import com.dellwyn.skyline.server.proto.partition.Command;
import com.dellwyn.skyline.server.proto.partition.SnapshotHeader;
import java.util.List;

/** Opens the stored data of a partition in any format. Every method throws IllegalArgumentException for malformed input. */
public final class Migration {
    private Migration() {}

    /** Returns an empty state that applies a log of any format. */
    public static PartitionState createState(int partition) {
        return new PartitionState(partition, FrozenRules::new);
    }

    public static PartitionState restoreState(int partition, List<byte[]> chunks) {
        SnapshotHeader header = Snapshots.parseHeader(partition, chunks);
        int version = header.getFormatVersion();
        return version > FrozenRules.LAST_VERSION
                ? Snapshots.restoreState(partition, chunks)
                : Snapshots.restoreState(
                        createState(partition),
                        header,
                        chunks,
                        rows -> Formats.checkRows(rows, LegacyRows.getTrailerBytes(version)),
                        row -> LegacyRows.readRow(row, version));
    }

    public static Command parseCommand(byte[] entry) {
        Command command = Formats.parseCommand(entry);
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
