package com.dellwyn.skyline.server.simulation.zone;

import com.dellwyn.skyline.api.PackedChanges;
import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.proto.OpenQuery;
import com.dellwyn.skyline.server.proto.QueryCommands;
import com.dellwyn.skyline.server.proto.QueryDelta;
import com.dellwyn.skyline.server.proto.QuerySpec;
import com.dellwyn.skyline.server.proto.ResumePoint;
import com.dellwyn.skyline.server.proto.ZoneFrame;
import com.dellwyn.skyline.server.proto.ZoneFrames;
import com.dellwyn.skyline.server.proto.ZoneKey;
import com.dellwyn.skyline.server.simulation.SimulatedProcess;
import com.dellwyn.skyline.server.simulation.Simulation;
import com.dellwyn.skyline.server.simulation.zone.FleetModel.Position;
import com.dellwyn.skyline.server.transport.PeerChannels;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Standing queries that share one stream per coordinator, so that their commands arrive in groups. They move, reconnect, and
 * follow their routes by the promotion of shadows. Every accumulated answer is compared with the fleet at its cut.
 */
final class RelocatingGateway {
    private static final int QUERY_COUNT = 12;
    private static final double TOLERANCE = 1e-9;
    private static final double MIN_THRESHOLD = 1e-6;
    private static final long SILENCE_TIMEOUT_NS = Duration.ofSeconds(1).toNanos();
    private static final long PROBATION_NS = Duration.ofSeconds(3).toNanos();
    /** A shadow that has not published the client's cut after this many rounds is promoted all the same. */
    private static final int MAX_SHADOW_ROUND_COUNT = 20;

    /** Of the queries, this many are in the first yard, enough for a delegation. Two are in the second, too few for one. */
    private static final int BUSY_YARD_QUERY_COUNT = 6;

    private final Simulation simulation;
    private final ZoneCluster cluster;
    private final FleetModel fleet;
    private final PeerChannels channels;
    private final List<Query> queries = new ArrayList<>();
    private final Map<Integer, Link> linksByNodeId = new TreeMap<>();
    private final Map<Integer, Long> probationEndsNs = new HashMap<>();
    private long lastQueryKey;
    private int resumeCount;

    RelocatingGateway(Simulation simulation, ZoneCluster cluster, FleetModel fleet, List<Position> yards) {
        this.simulation = simulation;
        this.cluster = cluster;
        this.fleet = fleet;
        channels = cluster.network.createChannels(new SimulatedProcess(simulation, 0));
        for (int index = 0; index < QUERY_COUNT; index++) {
            Position yard = yards.get(index < BUSY_YARD_QUERY_COUNT ? 0 : 1);
            queries.add(new Query(
                    index,
                    index < BUSY_YARD_QUERY_COUNT + 2
                            ? () -> yard.drawNearby(simulation.getRandom(), 2_000)
                            : () -> Position.drawAnywhere(simulation.getRandom())));
            queries.getLast().drawSpec();
        }
        simulation.repeat(Duration.ofMillis(40), this::sendCommands);
    }

    int getResumeCount() {
        return resumeCount;
    }

    boolean haveAllReached(List<Long> cut) {
        return queries.stream()
                .allMatch(query -> query.held != null && GatewayModel.covers(query.held.getCutList(), cut));
    }

    private void sendCommands() {
        for (Link link : List.copyOf(linksByNodeId.values())) {
            if (simulation.getTimeNs() - link.lastMessageNs > SILENCE_TIMEOUT_NS) {
                link.onClose(Status.DEADLINE_EXCEEDED, new Metadata());
            }
        }
        boolean reconnectsAll = simulation.drawBoolean(0.005);
        for (Query query : queries) {
            boolean reconnects = reconnectsAll || simulation.drawBoolean(0.005);
            if (reconnects) {
                query.closeOpenings();
            }
            if (simulation.drawBoolean(reconnects ? 0.2 : 0.005)) {
                query.drawSpec();
            }
            query.followRoute();
        }
        linksByNodeId.values().forEach(Link::flushCommands);
    }

    private final class Query {
        final int index;
        final Supplier<Position> pickupSource;
        final Map<String, Double> members = new HashMap<>();
        QuerySpec spec = QuerySpec.getDefaultInstance();

        @Nullable
        ResumePoint held;

        /** The opening whose deltas are applied, and the shadow that replaces it. */
        @Nullable
        Opening source;

        @Nullable
        Opening replacement;

        Query(int index, Supplier<Position> pickupSource) {
            this.index = index;
            this.pickupSource = pickupSource;
        }

        /** Often takes the spec of the previous query, or a threshold at which rounding decides a membership. */
        void drawSpec() {
            if (index % 2 == 1 && index > 1 && simulation.drawBoolean(0.7)) {
                spec = queries.get(index - 1).spec;
                return;
            }
            Position pickup = pickupSource.get();
            spec = QuerySpec.newBuilder()
                    .setLatE7(pickup.latE7())
                    .setLonE7(pickup.lonE7())
                    .setThreshold(MIN_THRESHOLD)
                    .build();
            List<Double> probabilities = fleet.computeProbabilities(spec, fleet.getCut()).values().stream()
                    .filter(probability -> probability > 0.01 && probability < 0.99)
                    .toList();
            if (simulation.drawBoolean(0.5)) {
                spec = spec.toBuilder()
                        .setThreshold(simulation.drawElement(probabilities) + TOLERANCE / 2)
                        .build();
            }
            if (index % 2 == 0 && index + 1 < queries.size()) {
                queries.get(index + 1).drawSpec();
            }
        }

        void followRoute() {
            ClusterView.ZoneRoute route =
                    cluster.getView().findZone(FacePoint.fromE7(spec.getLatE7(), spec.getLonE7()), "", index / 2);
            Link link = linksByNodeId.computeIfAbsent(
                    route.nodeIds().stream()
                            .filter(nodeId -> probationEndsNs.getOrDefault(nodeId, 0L) <= simulation.getTimeNs())
                            .findFirst()
                            .orElseGet(route.nodeIds()::getFirst),
                    Link::new);
            Opening latest = replacement != null ? replacement : source;
            if (latest == null || !latest.link.equals(link) || !latest.zone.equals(route.zone())) {
                closeOpening(replacement);
                replacement = new Opening(this, link, route.zone());
                if (source == null || held == null || !held.getSpec().equals(spec)) {
                    replacement.promote();
                } else {
                    link.commands
                            .addCommandsBuilder()
                            .setOpen(replacement.requestRevision().setIsShadow(true));
                }
            } else if (replacement != null) {
                if (replacement.loggedCuts.contains(held.getCutList())
                        || ++replacement.roundCount > MAX_SHADOW_ROUND_COUNT) {
                    replacement.promote();
                }
            } else if (latest.isAnswered && !latest.specs.getLast().equals(spec)) {
                link.commands.addCommandsBuilder().setOpen(latest.requestRevision());
            }
        }

        void closeOpenings() {
            closeOpening(source);
            closeOpening(replacement);
        }

        void closeOpening(@Nullable Opening opening) {
            if (opening == null) {
                return;
            }
            source = opening.equals(source) ? null : source;
            replacement = opening.equals(replacement) ? null : replacement;
            opening.link.openings.remove(opening.key);
            if (simulation.drawBoolean(0.7)) {
                opening.link.commands.addCommandsBuilder().setDetachQueryKey(opening.key);
            } else {
                opening.link.commands.addCommandsBuilder().setCloseQueryKey(opening.key);
            }
        }

        void verifyAnswer(ResumePoint point) {
            simulation.check(
                    held == null || GatewayModel.covers(point.getCutList(), held.getCutList()),
                    "query %d goes back to %s",
                    index,
                    point.getCutList());
            held = point;
            double threshold = point.getSpec().getThreshold();
            Map<String, Double> probabilities = fleet.computeProbabilities(point.getSpec(), point.getCutList());
            members.keySet().forEach(truckId -> probabilities.putIfAbsent(truckId, 0.0));
            probabilities.forEach((truckId, expected) -> {
                Double actual = members.get(truckId);
                simulation.check(
                        actual == null
                                ? expected < threshold
                                : expected >= threshold - TOLERANCE && Math.abs(actual - expected) <= TOLERANCE,
                        "query %d with threshold %s has probability %s instead of %s for %s at %s",
                        index,
                        threshold,
                        actual,
                        expected,
                        truckId,
                        point.getCutList());
            });
        }
    }

    private final class Opening {
        final long key = ++lastQueryKey;
        final Query query;
        final Link link;
        final ZoneKey zone;
        final Set<List<Long>> loggedCuts = new HashSet<>();
        int roundCount;

        /** By revision, from 1. */
        final List<QuerySpec> specs = new ArrayList<>();

        /** The deltas of the current frame. */
        final List<QueryDelta> pendingDeltas = new ArrayList<>();

        long zoneInstance;
        int appliedRevision;
        boolean isAnswered;

        Opening(Query query, Link link, ZoneKey zone) {
            this.query = query;
            this.link = link;
            this.zone = zone;
            link.openings.put(key, this);
        }

        void promote() {
            query.closeOpening(query.source);
            query.source = this;
            query.replacement = null;
            OpenQuery.Builder command = requestRevision();
            if (query.held != null) {
                command.setHeld(query.held).addAllMinCut(query.held.getCutList());
            }
            link.commands.addCommandsBuilder().setOpen(command);
        }

        OpenQuery.Builder requestRevision() {
            specs.add(query.spec);
            isAnswered = false;
            return OpenQuery.newBuilder()
                    .setQueryKey(key)
                    .setZone(zone)
                    .setSpec(query.spec)
                    .setRevision(specs.size());
        }

        void onDelta(QueryDelta delta) {
            simulation.check(delta.getRefusal().isEmpty(), "query %d is refused: %s", query.index, delta.getRefusal());
            if (delta.getShadowed()) {
                return;
            }
            if (delta.getReset() || delta.getResumed()) {
                simulation.check(
                        appliedRevision == 0 && pendingDeltas.isEmpty(),
                        "query %d has a second first delta",
                        query.index);
                resumeCount += delta.getResumed() ? 1 : 0;
            }
            isAnswered = delta.getRevision() == specs.size();
            pendingDeltas.add(delta);
        }

        void applyDeltas(List<Long> cut) {
            if (appliedRevision == 0 && pendingDeltas.isEmpty()) {
                loggedCuts.add(cut);
                return;
            }
            for (QueryDelta delta : pendingDeltas) {
                if (delta.getReset()) {
                    query.members.clear();
                }
                PackedChanges.decodeMembers(
                        delta.getChanges(),
                        query.members::remove,
                        member -> query.members.put(member.getTruckId(), member.getProbability()));
                appliedRevision = delta.getRevision();
            }
            ResumePoint point = ResumePoint.newBuilder()
                    .setSpec(specs.get(appliedRevision - 1))
                    .addAllCut(cut)
                    .build();
            if (!pendingDeltas.isEmpty() || !point.equals(query.held)) {
                query.verifyAnswer(point);
            }
            pendingDeltas.clear();
        }
    }

    private final class Link extends ClientCall.Listener<ZoneFrames> {
        final Map<Long, Opening> openings = new LinkedHashMap<>();
        final QueryCommands.Builder commands = QueryCommands.newBuilder();
        final ClientCall<QueryCommands, ZoneFrames> call;
        final int nodeId;
        long lastMessageNs = simulation.getTimeNs();

        Link(int nodeId) {
            this.nodeId = nodeId;
            call = GatewayModel.startCall(channels, nodeId, this);
        }

        /** An empty message serves as a ping. */
        void flushCommands() {
            call.sendMessage(commands.build());
            call.sendMessage(QueryCommands.getDefaultInstance());
            commands.clear();
        }

        @Override
        public void onMessage(ZoneFrames message) {
            lastMessageNs = simulation.getTimeNs();
            for (ZoneFrame frame : message.getFramesList()) {
                for (QueryDelta delta : frame.getDeltasList()) {
                    Opening opening = openings.get(delta.getQueryKey());
                    if (opening != null) {
                        opening.zoneInstance = frame.getZoneInstance();
                        opening.onDelta(delta);
                    }
                }
                openings.values().stream()
                        .filter(opening -> opening.zoneInstance == frame.getZoneInstance())
                        .forEach(opening -> opening.applyDeltas(frame.getCutList()));
            }
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
            if (linksByNodeId.remove(nodeId, this)) {
                probationEndsNs.put(nodeId, simulation.getTimeNs() + PROBATION_NS);
                List.copyOf(openings.values()).forEach(opening -> opening.query.closeOpening(opening));
                call.cancel("the gateway closed the stream", null);
            }
        }
    }
}
