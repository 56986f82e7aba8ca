package com.dellwyn.skyline.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.util.LinkedHashSet;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;

/** The records of one topic partition that a task has received, in the order of their offsets. */
final class PartitionProgress {
    /** The {@code source} of the records' positions. Trucks store it, so the hash must not change. */
    final int source;

    private final Set<Long> pendingOffsets = new LinkedHashSet<>();
    private long nextOffset;

    /** {@code connectorName} distinguishes the topics of two Kafka clusters. */
    PartitionProgress(String connectorName, TopicPartition partition) {
        String name = connectorName + "/" + partition.topic() + "/" + partition.partition();
        source = Hashing.murmur3_32_fixed().hashString(name, UTF_8).asInt();
    }

    boolean hasReceived(long offset) {
        return offset < nextOffset;
    }

    void addRecord(long offset) {
        pendingOffsets.add(offset);
        nextOffset = offset + 1;
    }

    /** Call it when the record is acknowledged or reported as bad. */
    void markFinished(long offset) {
        pendingOffsets.remove(offset);
    }

    /** Returns the first offset that a new task must read. At least one record must have been added. */
    long findRestartOffset() {
        return pendingOffsets.isEmpty() ? nextOffset : pendingOffsets.iterator().next();
    }
}
