package com.dellwyn.skyline.server.simulation.zone;

import com.dellwyn.skyline.api.PackedChanges;
import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.proto.CoordinatorGrpc;
import com.dellwyn.skyline.server.proto.OpenQuery;
import com.dellwyn.skyline.server.proto.QueryCommand;
import com.dellwyn.skyline.server.proto.QueryCommands;
import com.dellwyn.skyline.server.proto.QueryDelta;
import com.dellwyn.skyline.server.proto.QuerySpec;
import com.dellwyn.skyline.server.proto.ResumePoint;
import com.dellwyn.skyline.server.proto.ZoneFrame;
import com.dellwyn.skyline.server.proto.ZoneFrames;
import com.dellwyn.skyline.server.proto.ZoneKey;
import com.dellwyn.skyline.server.simulation.SimulatedNetwork;
import com.dellwyn.skyline.server.simulation.SimulatedProcess;
import com.dellwyn.skyline.server.simulation.Simulation;
import com.dellwyn.skyline.server.transport.PeerChannels;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Standing queries, each on its own stream to the first coordinator of its route that has not recently failed. Every
 * answer is compared with the fleet at its cut.
 */
final class GatewayModel {
    private static final long SILENCE_TIMEOUT_NS = Duration.ofMillis(700).toNanos();
    private static final long PROBATION_NS = Duration.ofSeconds(8).toNanos();

    private final Simulation simulation;
    private final PeerChannels channels;
    private final Supplier<ClusterView> views;
    private final FleetModel fleet;
    private final List<Query> queries = new ArrayList<>();
    private final Map<Integer, Long> failureTimesNs = new HashMap<>();

    GatewayModel(Simulation simulation, SimulatedNetwork network, Supplier<ClusterView> views, FleetModel fleet) {
        this.simulation = simulation;
        this.views = views;
        this.fleet = fleet;
        channels = network.createChannels(new SimulatedProcess(simulation, 0));
        for (int index = 0; index < 5; index++) {
            queries.add(new Query());
        }
        runRound();
    }

    boolean haveAllReached(List<Long> cut) {
        return queries.stream().allMatch(query -> !query.cut.isEmpty() && covers(query.cut, cut));
    }

    /** Returns a condition like {@link #haveAllReached} that ignores the queries which subscribe after this call. */
    BooleanSupplier createReachedCondition(List<Long> cut) {
        List<Query> currentQueries = List.copyOf(queries);
        return () -> currentQueries.stream()
                .filter(queries::contains)
                .allMatch(query -> !query.cut.isEmpty() && covers(query.cut, cut));
    }

    static boolean covers(List<Long> cut, List<Long> other) {
        return IntStream.range(0, other.size()).allMatch(index -> cut.get(index) >= other.get(index));
    }

    static ClientCall<QueryCommands, ZoneFrames> startCall(
            PeerChannels channels, int nodeId, ClientCall.Listener<ZoneFrames> listener) {
        ClientCall<QueryCommands, ZoneFrames> call = channels.getChannel(nodeId, PeerChannels.Lane.REQUESTS)
                .newCall(CoordinatorGrpc.getStreamAnswersMethod(), CallOptions.DEFAULT);
        call.start(listener, new Metadata());
        call.request(Integer.MAX_VALUE);
        return call;
    }

    private void runRound() {
        if (simulation.drawBoolean(0.02)) {
            Query replaced = queries.remove(simulation.getRandom().nextInt(queries.size()));
            replaced.closeStream();
            queries.add(new Query());
        }
        queries.forEach(Query::followRoute);
        simulation.schedule(Duration.ofMillis(20), this::runRound);
    }

    private final class Query {
        final QuerySpec spec = QuerySpec.newBuilder()
                .setLatE7(FleetModel.drawLatE7(simulation.getRandom()))
                .setLonE7(FleetModel.drawLonE7(simulation.getRandom()))
                .setThreshold(0.5)
                .build();
        final Set<String> members = new TreeSet<>();
        List<Long> cut = List.of();

        @Nullable
        AnswerStream stream;

        void followRoute() {
            long nowNs = simulation.getTimeNs();
            if (stream != null && nowNs - stream.lastMessageNs > SILENCE_TIMEOUT_NS) {
                stream.onClose(Status.DEADLINE_EXCEEDED, new Metadata());
            }
            if (stream != null) {
                // Stands for the ping of a real gateway.
                stream.call.sendMessage(QueryCommands.getDefaultInstance());
            }
            ClusterView.ZoneRoute route =
                    views.get().findZone(FacePoint.fromE7(spec.getLatE7(), spec.getLonE7()), "", 0);
            int nodeId = route.nodeIds().stream()
                    .filter(id -> nowNs - failureTimesNs.getOrDefault(id, -PROBATION_NS) >= PROBATION_NS)
                    .findFirst()
                    .orElse(route.nodeIds().getFirst());
            if (stream == null || stream.nodeId != nodeId || !stream.zone.equals(route.zone())) {
                closeStream();
                stream = new AnswerStream(this, nodeId, route.zone());
            }
        }

        void closeStream() {
            AnswerStream closed = stream;
            stream = null;
            if (closed != null) {
                closed.call.cancel("the query has left", null);
            }
        }

        void applyFrame(ZoneFrame frame) {
            simulation.check(covers(frame.getCutList(), cut), "the cut %s follows %s", frame.getCutList(), cut);
            for (QueryDelta delta : frame.getDeltasList()) {
                if (delta.getReset()) {
                    members.clear();
                }
                PackedChanges.decodeMembers(
                        delta.getChanges(), members::remove, member -> members.add(member.getTruckId()));
            }
            cut = frame.getCutList();
            Set<String> expected = fleet.computeProbabilities(spec, cut).keySet();
            simulation.check(members.equals(expected), "the answer at %s is %s instead of %s", cut, members, expected);
        }
    }

    private final class AnswerStream extends ClientCall.Listener<ZoneFrames> {
        final Query query;
        final int nodeId;
        final ZoneKey zone;
        final ClientCall<QueryCommands, ZoneFrames> call;
        long lastMessageNs = simulation.getTimeNs();

        AnswerStream(Query query, int nodeId, ZoneKey zone) {
            this.query = query;
            this.nodeId = nodeId;
            this.zone = zone;
            call = startCall(channels, nodeId, this);
            OpenQuery.Builder open = OpenQuery.newBuilder()
                    .setQueryKey(1)
                    .setRevision(1)
                    .setZone(zone)
                    .setSpec(query.spec)
                    .addAllMinCut(query.cut);
            if (!query.cut.isEmpty()) {
                open.setHeld(ResumePoint.newBuilder().setSpec(query.spec).addAllCut(query.cut));
            }
            call.sendMessage(QueryCommands.newBuilder()
                    .addCommands(QueryCommand.newBuilder().setOpen(open))
                    .build());
        }

        @Override
        public void onMessage(ZoneFrames message) {
            if (query.stream == this) {
                lastMessageNs = simulation.getTimeNs();
                message.getFramesList().forEach(query::applyFrame);
            }
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
            if (query.stream == this) {
                failureTimesNs.put(nodeId, simulation.getTimeNs());
                query.closeStream();
            }
        }
    }
}
