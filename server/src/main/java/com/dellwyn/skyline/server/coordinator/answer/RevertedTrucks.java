package com.dellwyn.skyline.server.coordinator.answer;

import com.dellwyn.skyline.api.PackedChanges;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.engine.zone.AnswerSink;
import com.dellwyn.skyline.engine.zone.Query;
import com.dellwyn.skyline.engine.zone.QueryParameters;
import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Completes the resumption of a client that holds a cut which this zone has skipped.
 *
 * <p>Such a client names an earlier cut, and the changes that it has applied since. A truck that neither those nor the {@link DeltaLog}
 * mention is the same at all three cuts, and the log has the latest state of those that it mentions. The rest have changed and changed
 * back within the skipped cuts. That is rare, so a temporary query scans the zone for them, with this as its sink.
 */
final class RevertedTrucks implements AnswerSink {
    private final Set<String> truckIds;
    private final QueryParameters parameters;
    private final Consumer<ByteString> output;
    private final PackedChanges changes = new PackedChanges();

    /** {@code output} receives the current state of {@code truckIds}, which must not be empty, once. */
    RevertedTrucks(Set<String> truckIds, QueryParameters parameters, Consumer<ByteString> output) {
        this.truckIds = new HashSet<>(truckIds);
        this.parameters = parameters;
        this.output = output;
        for (String truckId : truckIds) {
            byte[] id = truckId.getBytes(StandardCharsets.UTF_8);
            changes.addRemoval(id, 0, id.length);
        }
    }

    /** Returns the trucks that {@code clientChanges} mention and {@code loggedChanges} do not. */
    static Set<String> findTruckIds(ByteString clientChanges, ByteString loggedChanges) {
        Set<String> truckIds = new LinkedHashSet<>();
        PackedChanges.decodeMembers(clientChanges, truckIds::add, member -> truckIds.add(member.getTruckId()));
        if (!truckIds.isEmpty()) {
            PackedChanges.decodeMembers(
                    loggedChanges, truckIds::remove, member -> truckIds.remove(member.getTruckId()));
        }
        return truckIds;
    }

    Query createQuery() {
        return new Query(parameters, this);
    }

    @Override
    public void onUpsert(byte[] truck, double probability) {
        if (truckIds.contains(TruckRecord.getId(truck))) {
            MemberEncoder.addUpsert(changes, truck, probability, parameters);
        }
    }

    @Override
    public void onRemoval(byte[] truck) {}

    @Override
    public void onChangesComplete() {
        if (!truckIds.isEmpty()) {
            truckIds.clear();
            output.accept(changes.drain());
        }
    }
}
