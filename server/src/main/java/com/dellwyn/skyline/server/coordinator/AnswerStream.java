package com.dellwyn.skyline.server.coordinator;

import com.dellwyn.skyline.server.memory.BytePool;
import com.dellwyn.skyline.server.proto.OpenQuery;
import com.dellwyn.skyline.server.proto.QueryCommand;
import com.dellwyn.skyline.server.proto.QueryCommands;
import com.dellwyn.skyline.server.proto.QueryDelta;
import com.dellwyn.skyline.server.proto.ZoneFrame;
import com.dellwyn.skyline.server.proto.ZoneFrames;
import com.dellwyn.skyline.server.transport.BoundedSender;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One gateway's call to this coordinator. It routes the gateway's commands to the zones. Thread-safe. */
final class AnswerStream implements StreamObserver<QueryCommands> {
    private final ZoneRegistry zones;

    private final BoundedSender<ZoneFrames> sender;
    private final Map<Long, ZoneActor> zonesByQueryKey = new HashMap<>();
    private final Multiset<ZoneActor> usedZones = HashMultiset.create();

    AnswerStream(ZoneRegistry zones, StreamObserver<ZoneFrames> frames, BytePool backlog) {
        this.zones = zones;
        sender = new BoundedSender<>(frames, backlog);
        // The only message that nothing causes. Heartbeats would hide the failure of a node that sends but does not
        // receive.
        sender.send(ZoneFrames.getDefaultInstance());
    }

    /** Returns whether the stream has ended, and if so releases its queries. A failed zone ends it. */
    synchronized boolean releaseIfEnded() {
        if (usedZones.elementSet().stream().anyMatch(ZoneActor::hasFailed)) {
            sender.close(Status.UNAVAILABLE.withDescription("a zone of this stream failed"));
        }
        if (sender.isClosed()) {
            List.copyOf(zonesByQueryKey.keySet()).forEach(queryKey -> closeQuery(queryKey, true));
            return true;
        }
        return false;
    }

    @Override
    public synchronized void onNext(QueryCommands commands) {
        if (sender.isClosed()) {
            return;
        }
        if (commands.getCommandsCount() == 0) {
            sender.send(ZoneFrames.getDefaultInstance());
        }
        for (QueryCommand command : commands.getCommandsList()) {
            if (command.hasOpen()) {
                openQuery(command.getOpen());
            } else if (command.hasDemoteQueryKey()) {
                ZoneActor zone = zonesByQueryKey.get(command.getDemoteQueryKey());
                if (zone != null) {
                    zone.demoteQuery(sender, command.getDemoteQueryKey());
                }
            } else if (command.hasDetachQueryKey()) {
                closeQuery(command.getDetachQueryKey(), true);
            } else {
                closeQuery(command.getCloseQueryKey(), false);
            }
        }
    }

    @Override
    public void onError(Throwable error) {
        onCompleted();
    }

    @Override
    public void onCompleted() {
        sender.close(Status.CANCELLED);
    }

    private void openQuery(OpenQuery open) {
        ZoneActor zone = zonesByQueryKey.get(open.getQueryKey());
        if (zone == null) {
            zone = open.getRequiresLiveZone()
                    ? zones.tryAcquireLiveZone(open.getZone())
                    : zones.acquireZone(open.getZone());
            if (zone == null) {
                QueryDelta.Builder notice =
                        QueryDelta.newBuilder().setQueryKey(open.getQueryKey()).setDropped(true);
                sender.send(ZoneFrames.newBuilder()
                        .addFrames(ZoneFrame.newBuilder().addDeltas(notice))
                        .build());
                return;
            }
            zonesByQueryKey.put(open.getQueryKey(), zone);
            usedZones.add(zone);
        }
        zone.openQuery(sender, open);
    }

    private void closeQuery(long queryKey, boolean isResumable) {
        ZoneActor zone = zonesByQueryKey.remove(queryKey);
        if (zone != null) {
            zone.closeQuery(sender, queryKey, isResumable);
            usedZones.remove(zone);
            zones.releaseZone(zone);
        }
    }
}
