package com.dellwyn.skyline.server.partition.state;

import com.dellwyn.skyline.server.proto.partition.BatchResult;
import com.dellwyn.skyline.server.proto.partition.Command;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.dellwyn.skyline.server.proto.partition.Grant;
import com.dellwyn.skyline.server.proto.partition.Outcome;
import com.dellwyn.skyline.server.proto.partition.SnapshotHeader;
import com.dellwyn.skyline.server.proto.partition.UpdateId;
import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/**
 * The decisions in which the formats of log entries differ, for one {@link PartitionState}. {@link CurrentRules} makes them
 * for new entries, and the package {@code migration} for those of earlier releases. A leader serves only under the former.
 */
public interface FormatRules {
    /** The row after an update, which is the previous one itself if nothing changes or there is a {@code refusal}. */
    @SuppressWarnings("ArrayRecordComponent") // Changes are never compared.
    record RowChange(byte[] row, @Nullable Outcome refusal) {}

    /** Returns the rules for {@code entry} and the later entries. The state's age already includes the entry. */
    FormatRules startEntry(Command entry, long previousAgeMs);

    /** Returns the partition that is to create the unregistered truck {@code id}. */
    default int selectFirstOwner(ByteString id, int proposedOwner) {
        return proposedOwner;
    }

    /** Adds what this directory remembers of an earlier truck with {@code id}. */
    void addToGrant(ByteString id, Grant.Builder grant);

    /** Returns the row of a truck that has had no update under {@code grant}. */
    byte[] createFirstRow(ByteString id, Grant grant);

    /** Returns whether the send time of {@code id} lets {@link Writers} tell a first attempt from a repeated one. */
    boolean admitSendTime(UpdateId id);

    /** Returns {@code update} with a {@code first_sent_at_ms} that its sender may store. */
    default FieldUpdate limitSendTime(FieldUpdate update) {
        return update;
    }

    /** Returns the row after {@code update}, which is {@code row} itself if nothing changes, or null if it cannot apply. */
    byte @Nullable [] applyUpdate(byte[] row, FieldUpdate update);

    /** Applies or refuses {@code update}. {@code isRepeated} says that its number has been executed before. */
    RowChange decideUpdate(byte[] row, boolean isFirstRow, FieldUpdate update, boolean isRepeated);

    /** Removes what the results of the entry's format do not have. Sessions store them, so replicas must agree. */
    default void finishResult(BatchResult.Builder result) {}

    /** Returns the row that another partition, whose age was {@code sourceAgeMs}, has handed over. */
    byte[] adoptRow(ByteString stored, long sourceAgeMs);

    boolean isPositionDue(byte[] row, long ttlMs);

    /** Returns what the entry leaves of {@code row} in the truck's directory, or null to delete it. */
    byte @Nullable [] expireTombstone(byte[] row);

    /** Returns an estimate of the heap usage. */
    long getByteCount();

    void saveTo(SnapshotHeader.Builder header);

    void restoreFrom(SnapshotHeader header);
}
