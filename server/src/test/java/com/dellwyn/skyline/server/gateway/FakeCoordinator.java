package com.dellwyn.skyline.server.gateway;

import com.dellwyn.skyline.api.ExplainResponse;
import com.dellwyn.skyline.api.PackedChanges;
import com.dellwyn.skyline.server.proto.CoordinatorGrpc;
import com.dellwyn.skyline.server.proto.ExplainRecordRequest;
import com.dellwyn.skyline.server.proto.OpenQuery;
import com.dellwyn.skyline.server.proto.QueryCommand;
import com.dellwyn.skyline.server.proto.QueryCommands;
import com.dellwyn.skyline.server.proto.QueryDelta;
import com.dellwyn.skyline.server.proto.ResumePoint;
import com.dellwyn.skyline.server.proto.ZoneFrame;
import com.dellwyn.skyline.server.proto.ZoneFrames;
import com.dellwyn.skyline.server.proto.ZoneKey;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/** Serves the answers of a {@link FakeFleet} by the coordinator protocol, and records each violation of it. */
final class FakeCoordinator extends CoordinatorGrpc.CoordinatorImplBase {
    final List<String> violations = new CopyOnWriteArrayList<>();
    final List<OpenQuery> receivedOpenings = new CopyOnWriteArrayList<>();
    final AtomicInteger detachedCount = new AtomicInteger();
    volatile boolean canResume;
    volatile boolean isSilent;
    volatile boolean repliesToProbes = true;

    volatile Predicate<ZoneKey> coldZones = _ -> false;

    /** How many sequences this coordinator stays behind the fleet. */
    volatile long lagSequenceCount;

    /** Openings and moves to this latitude are refused. */
    volatile int refusedLatE7 = Integer.MIN_VALUE;

    private final FakeFleet fleet;
    private final List<Stream> streams = new ArrayList<>();
    private final Map<ZoneKey, Integer> zoneInstances = new HashMap<>();
    private long sequence;

    FakeCoordinator(FakeFleet fleet) {
        this.fleet = fleet;
    }

    /** Returns the number of open or waiting queries that are no shadows. */
    int getQueryCount() {
        return countQueries(false);
    }

    int getShadowCount() {
        return countQueries(true);
    }

    private synchronized int countQueries(boolean areShadows) {
        return (int) streams.stream()
                .flatMap(stream -> stream.queries.values().stream())
                .filter(query -> query.request.getIsShadow() == areShadows)
                .count();
    }

    synchronized void failStreams() {
        streams.forEach(stream -> stream.responses.onError(Status.UNAVAILABLE.asRuntimeException()));
        streams.clear();
    }

    /** Reports all queries as dropped at the current cut, and sends no more changes for them. */
    synchronized void dropQueries() {
        streams.forEach(stream -> {
            stream.queries.values().forEach(query -> query.isDropped = true);
            stream.publishFrames();
        });
    }

    synchronized void publishFrames() {
        if (!isSilent) {
            sequence = Math.max(sequence, fleet.getSequence() - lagSequenceCount);
            streams.forEach(Stream::publishFrames);
        }
    }

    @Override
    public synchronized StreamObserver<QueryCommands> streamAnswers(StreamObserver<ZoneFrames> responses) {
        ((ServerCallStreamObserver<ZoneFrames>) responses).setOnCancelHandler(() -> {});
        Stream stream = new Stream(responses);
        streams.add(stream);
        return stream;
    }

    @Override
    public void explainRecord(ExplainRecordRequest request, StreamObserver<ExplainResponse> responses) {
        responses.onNext(ExplainResponse.newBuilder()
                .addAllCut(request.getMinCutList())
                .setTruck(request.getTruck())
                .setProbability(0.25)
                .build());
        responses.onCompleted();
    }

    private static final class ServedQuery {
        OpenQuery request;
        boolean isDropped;
        boolean isShadowed;
        int answeredRevision;
        long answeredSequence;
        Map<String, Double> answer = Map.of();
    }

    private final class Stream implements StreamObserver<QueryCommands> {
        private final StreamObserver<ZoneFrames> responses;
        private final Map<Long, ServedQuery> queries = new LinkedHashMap<>();
        private final Set<Long> closedKeys = new HashSet<>();

        private boolean isNew = true;

        Stream(StreamObserver<ZoneFrames> responses) {
            this.responses = responses;
        }

        @Override
        public void onNext(QueryCommands commands) {
            synchronized (FakeCoordinator.this) {
                commands.getCommandsList().forEach(this::applyCommand);
                if (commands.getCommandsCount() == 0 && repliesToProbes && !isSilent && streams.contains(this)) {
                    responses.onNext(ZoneFrames.getDefaultInstance());
                }
            }
        }

        @Override
        public void onError(Throwable failure) {
            onCompleted();
        }

        @Override
        public void onCompleted() {
            synchronized (FakeCoordinator.this) {
                streams.remove(this);
            }
        }

        private void applyCommand(QueryCommand command) {
            if (command.hasDemoteQueryKey()) {
                ServedQuery query = queries.get(command.getDemoteQueryKey());
                if (query.answeredRevision != query.request.getRevision()) {
                    violations.add("demoted a query with an unanswered command: " + query.request);
                }
                query.request = query.request.toBuilder().setIsShadow(true).build();
                query.answeredRevision = 0;
                query.answer = Map.of();
                query.isShadowed = true;
                return;
            }
            if (!command.hasOpen()) {
                long key = command.hasDetachQueryKey() ? command.getDetachQueryKey() : command.getCloseQueryKey();
                detachedCount.addAndGet(command.hasDetachQueryKey() ? 1 : 0);
                closedKeys.add(key);
                if (queries.remove(key) == null) {
                    violations.add("closed a key that is not open: " + command);
                }
                return;
            }
            OpenQuery open = command.getOpen();
            receivedOpenings.add(open);
            ServedQuery query = queries.computeIfAbsent(open.getQueryKey(), _ -> new ServedQuery());
            if (closedKeys.contains(open.getQueryKey())
                    || !GatewayFixture.containsPickup(open.getZone(), open.getSpec())
                    || (query.request != null && !query.request.getZone().equals(open.getZone()))) {
                violations.add("reused a key or named a wrong zone: " + open);
            }
            query.request = open;
        }

        private void publishFrames() {
            // Read once: a frame that advances a zone's cut must carry the deltas of all its answered queries.
            Predicate<ZoneKey> isCold = coldZones;
            Map<ZoneKey, ZoneFrame.Builder> frames = new HashMap<>();
            queries.forEach((key, query) -> {
                OpenQuery open = query.request;
                if (isCold.test(open.getZone()) || (open.getMinCutCount() > 0 && open.getMinCut(0) > sequence)) {
                    return;
                }
                ZoneFrame.Builder frame = frames.computeIfAbsent(
                        open.getZone(),
                        zone -> ZoneFrame.newBuilder()
                                .setEpoch(System.currentTimeMillis() / 50)
                                .setZoneInstance(zoneInstances.computeIfAbsent(zone, _ -> zoneInstances.size()))
                                .addAllCut(List.of(sequence, FakeFleet.IDLE_SEQUENCE)));
                if (query.isDropped) {
                    frame.addDeltas(QueryDelta.newBuilder().setQueryKey(key).setDropped(true));
                } else if (open.getIsShadow()) {
                    if (!query.isShadowed) {
                        query.isShadowed = true;
                        frame.addDeltas(QueryDelta.newBuilder().setQueryKey(key).setShadowed(true));
                    }
                } else if (open.getSpec().getLatE7() == refusedLatE7) {
                    frame.addDeltas(QueryDelta.newBuilder().setQueryKey(key).setRefusal("threshold is too low"));
                } else if (query.answeredRevision != open.getRevision() || query.answeredSequence != sequence) {
                    frame.addDeltas(createDelta(query).setQueryKey(key));
                }
            });
            ZoneFrames.Builder message = ZoneFrames.newBuilder();
            frames.values().forEach(message::addFrames);
            if (isNew || message.getFramesCount() > 0) {
                responses.onNext(message.build());
            }
            isNew = false;
        }

        private QueryDelta.Builder createDelta(ServedQuery query) {
            Map<String, Double> answer =
                    fleet.computeAnswer(sequence, query.request.getSpec().getLatE7());
            boolean isResumed = canResume && query.answeredRevision == 0 && query.request.hasHeld();
            if (isResumed) {
                ResumePoint held = query.request.getHeld();
                query.answer = new HashMap<>(
                        fleet.computeAnswer(held.getCut(0), held.getSpec().getLatE7()));
                PackedChanges.decodeMembers(
                        held.getLaterChanges(),
                        query.answer::remove,
                        member -> query.answer.put(member.getTruckId(), member.getProbability()));
            }
            PackedChanges changes = new PackedChanges();
            for (String truckId : query.answer.keySet()) {
                if (!answer.containsKey(truckId)) {
                    changes.addRemoval(truckId.getBytes(StandardCharsets.UTF_8), 0, truckId.length());
                }
            }
            answer.forEach((truckId, probability) -> {
                if (!probability.equals(query.answer.get(truckId))) {
                    changes.addUpsert(truckId.getBytes(StandardCharsets.UTF_8), 0, truckId.length(), probability);
                }
            });
            QueryDelta.Builder delta = QueryDelta.newBuilder()
                    .setRevision(query.request.getRevision())
                    .setReset(query.answeredRevision == 0 && !isResumed)
                    .setResumed(isResumed)
                    .setChanges(changes.drain());
            query.answer = answer;
            query.answeredRevision = query.request.getRevision();
            query.answeredSequence = sequence;
            return delta;
        }
    }
}
