package com.dellwyn.skyline.server.coordinator.log;

import com.dellwyn.skyline.engine.assembly.ZoneAssembler;
import com.dellwyn.skyline.engine.stream.ZoneLogEntry;
import com.dellwyn.skyline.server.proto.QuerySpec;
import com.dellwyn.skyline.server.proto.ZoneKey;
import com.dellwyn.skyline.server.proto.ZoneLogRecord;
import com.dellwyn.skyline.server.transport.PeerChannels;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends one zone's log to its standbys, and waits for none of them. A new stream gets the trucks in parts, one per tick, so
 * that the zone never pauses for a copy. See journal/zone-log.md. Used on the zone's thread.
 */
public final class LogWriter {
    /** The least time between the starts of two streams to one node. */
    private static final long RETRY_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    /** A stream outlives its placement, because gateways move their queries only after a new map is active. */
    private static final long LINGER_NS = TimeUnit.SECONDS.toNanos(5);

    /** About 2 MB, and 2 ms of the zone's thread. */
    private static final int SLOTS_PER_PART = 8_192;

    private final ZoneKey key;
    private final int ownerNodeId;
    private final ZoneAssembler assembler;
    private final PeerChannels channels;
    private final CheckpointPacer pacer;
    private final Map<Integer, LogStream> streams = new TreeMap<>();

    /** The specs as of the last record, and their changes since. */
    private final Multiset<QuerySpec> specs = LinkedHashMultiset.create();

    private final List<QuerySpec> addedSpecs = new ArrayList<>();
    private final List<QuerySpec> removedSpecs = new ArrayList<>();
    private boolean hasClients;

    public LogWriter(
            ZoneKey key, int ownerNodeId, ZoneAssembler assembler, PeerChannels channels, CheckpointPacer pacer) {
        this.key = key;
        this.ownerNodeId = ownerNodeId;
        this.assembler = assembler;
        this.channels = channels;
        this.pacer = pacer;
    }

    /** Records that a query with {@code spec} has begun, or has ended. */
    public void onSpecChanged(QuerySpec spec, boolean isAdded) {
        (isAdded ? addedSpecs : removedSpecs).add(spec);
    }

    /** Sends {@code entry}, if there is one, and the changes of the specs. Call it in each tick, before the evaluation. */
    public void appendRecord(@Nullable ZoneLogEntry entry, boolean zoneHasClients) {
        // A zone that is cut off from a leader may assemble no more cuts, and its followers must still learn of it.
        boolean hasLostClients = hasClients && !zoneHasClients;
        hasClients = zoneHasClients;
        if (!streams.isEmpty() && (entry != null || !addedSpecs.isEmpty() || hasLostClients)) {
            ZoneLogRecord.Builder builder = entry == null ? ZoneLogRecord.newBuilder() : EntryCodec.encodeEntry(entry);
            ZoneLogRecord record = builder.addAllAddedSpecs(addedSpecs)
                    .addAllRemovedSpecs(removedSpecs)
                    .setHasClients(hasClients)
                    .build();
            streams.values().forEach(stream -> stream.sendRecord(record));
        } else if (!streams.isEmpty()) {
            return;
        }
        specs.addAll(addedSpecs);
        removedSpecs.forEach(specs::remove);
        addedSpecs.clear();
        removedSpecs.clear();
    }

    /** Keeps a stream to each of {@code nodeIds}, and continues checkpoints. The zone must have applied its last entry. */
    public void updateStreams(List<Integer> nodeIds, long nowNs) {
        for (int nodeId : nodeIds) {
            LogStream stream = streams.get(nodeId);
            if (stream == null || (stream.hasEnded() && nowNs - stream.startNs >= RETRY_INTERVAL_NS)) {
                stream = openStream(nodeId, nowNs);
                streams.put(nodeId, stream);
            }
            stream.lastNeededNs = nowNs;
        }
        for (var iterator = streams.values().iterator(); iterator.hasNext(); ) {
            LogStream stream = iterator.next();
            if (nowNs - stream.lastNeededNs > LINGER_NS) {
                stream.completeCall();
                iterator.remove();
            } else if (stream.startNs != nowNs && stream.acceptsCheckpointPart()) {
                // A refusal arrives before the first part is due.
                sendCheckpointPart(stream);
            }
        }
    }

    /** Ends all streams. The standbys keep their state if the zone {@code hasFailed}. */
    public void closeStreams(boolean hasFailed) {
        for (LogStream stream : streams.values()) {
            if (hasFailed) {
                stream.cancelCall("the zone failed");
            } else {
                stream.completeCall();
            }
        }
        streams.clear();
    }

    private LogStream openStream(int nodeId, long nowNs) {
        LogStream stream = new LogStream(channels.getChannel(nodeId, PeerChannels.Lane.BULK), nowNs);
        stream.sendRecord(ZoneLogRecord.newBuilder()
                .setZone(key)
                .setOwnerNodeId(ownerNodeId)
                .setTruckCount(assembler.getCandidateCount())
                .addAllAddedSpecs(specs)
                .setHasClients(hasClients)
                .build());
        return stream;
    }

    private void sendCheckpointPart(LogStream stream) {
        int slotCount = Math.min(SLOTS_PER_PART, assembler.getSlotLimit() - stream.checkpointSlot);
        if (pacer.tryAcquire(slotCount)) {
            ZoneLogEntry part = Objects.requireNonNull(
                    assembler.createCheckpoint(stream.checkpointSlot, stream.checkpointSlot + slotCount));
            stream.checkpointSlot += slotCount;
            stream.hasCheckpoint = stream.checkpointSlot == assembler.getSlotLimit();
            stream.sendRecord(EntryCodec.encodeEntry(part)
                    .setEndsCheckpoint(stream.hasCheckpoint)
                    .setHasClients(hasClients)
                    .build());
        }
    }
}
