package com.dellwyn.skyline.server.coordinator.log;

import com.dellwyn.skyline.engine.zone.Zone;
import com.dellwyn.skyline.server.cluster.ZoneKeys;
import com.dellwyn.skyline.server.proto.ZoneKey;
import com.dellwyn.skyline.server.proto.ZoneLogEnd;
import com.dellwyn.skyline.server.proto.ZoneLogGrpc;
import com.dellwyn.skyline.server.proto.ZoneLogRecord;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The standbys of one coordinator, and the service that receives their logs. Thread-safe. */
public final class StandbyRegistry extends ZoneLogGrpc.ZoneLogImplBase {
    /** Decides whether a new standby fits. */
    public interface Admission {
        /** {@code standbyBytes} is the size of all standbys, with the new one. */
        boolean admitsStandby(ZoneKey zone, long standbyBytes);
    }

    /** Longer than control needs to assign the zones of a failed node. */
    private static final long RETENTION_NS = TimeUnit.SECONDS.toNanos(30);

    /** Reached only if {@link #trimTails} gets no CPU time. */
    private static final long MAX_UNAPPLIED_BYTES = 4 * Standby.MAX_TAIL_BYTES;

    /** Admitted standbys may grow to this multiple of the admission limit. */
    private static final double MAX_GROWTH_FACTOR = 1.25;

    private static final Logger LOG = LoggerFactory.getLogger(StandbyRegistry.class);

    private final NodeRuntime runtime;
    private final Admission admission;
    private final List<Standby> standbys = new CopyOnWriteArrayList<>();

    public StandbyRegistry(NodeRuntime runtime, Admission admission) {
        this.runtime = runtime;
        this.admission = admission;
    }

    /** Returns the number of standbys that are ready for a takeover and still receive their logs. */
    public long countReadyStandbys() {
        return standbys.stream()
                .filter(standby -> standby.hasCheckpoint() && !standby.hasEnded())
                .count();
    }

    /** Returns the heap usage of all standbys. */
    public long estimateBytes() {
        return standbys.stream().mapToLong(Standby::estimateBytes).sum();
    }

    /** Returns what a zone needs to copy and restore the table and the tail of {@code source}, which has an open reader. */
    public static long estimateRestoreBytes(Standby source) {
        long tailBytes = source.getTailBytes();
        return Zone.estimateRestoreBytes(source.getTruckCount(), source.estimateBytes() - tailBytes) + tailBytes;
    }

    /** Returns the most trucks that the failure of one other coordinator would bring here. */
    public long countTakeoverTrucks() {
        return standbys.stream()
                .collect(Collectors.groupingBy(Standby::getOwnerNodeId, Collectors.summingLong(Standby::getTruckCount)))
                .values()
                .stream()
                .reduce(0L, Math::max);
    }

    /** Returns the best standby from which {@code zone} can start, now or once its checkpoint has arrived. */
    public Optional<Standby> findSource(ZoneKey zone) {
        return standbys.stream()
                .filter(standby -> ZoneKeys.covers(standby.getKey(), zone))
                .filter(standby -> standby.hasCheckpoint() || !standby.hasEnded())
                .max(Comparator.comparing(Standby::hasClients)
                        .thenComparing(Standby::hasCheckpoint)
                        .thenComparing(standby -> standby.getKey().getShard() == zone.getShard())
                        .thenComparing((left, right) -> Long.signum(left.getLastCutNs() - right.getLastCutNs())));
    }

    /** Returns whether another coordinator has clients in {@code zone}, and its log can be followed. */
    public boolean isServedElsewhere(ZoneKey zone) {
        return standbys.stream()
                .anyMatch(standby -> standby.getKey().equals(zone)
                        && standby.hasCheckpoint()
                        && standby.hasClients()
                        && !standby.hasEnded());
    }

    /** Discards the standbys of {@code zone} whose streams have ended, once this node has a newer state. */
    public void discardEnded(ZoneKey zone) {
        standbys.removeIf(standby -> standby.hasEnded() && standby.getKey().equals(zone));
    }

    /** Like {@link #discardEnded}, but a standby with an open reader stays, because its memory would not be freed. */
    public void discardEndedWithoutReaders(ZoneKey zone) {
        standbys.removeIf(standby -> standby.hasEnded() && standby.getKey().equals(zone) && !standby.hasReaders());
    }

    /** Applies the records that are due, and discards the standbys that are outdated. Call it several times a second. */
    public void trimTails() {
        long nowNs = runtime.getMonotonicNs();
        standbys.removeIf(standby -> standby.hasEnded()
                && (!standby.hasCheckpoint() || nowNs - standby.getEndNs() > RETENTION_NS || isSuperseded(standby)));
        for (Standby standby : List.copyOf(standbys)) {
            try {
                standby.trimTail();
            } catch (RuntimeException e) {
                LOG.error("The standby of zone {} failed", ZoneKeys.formatName(standby.getKey()), e);
                standbys.remove(standby);
                standby.onStreamEnded(nowNs);
            }
        }
        evictLargestIfOversized();
    }

    /** A standby whose stream has ended is about to be taken over, so it stays. */
    private void evictLargestIfOversized() {
        long byteCount = estimateBytes();
        standbys.stream()
                .filter(standby -> !standby.hasEnded())
                .max(Comparator.comparingLong(Standby::estimateBytes))
                .filter(largest -> !admission.admitsStandby(largest.getKey(), (long) (byteCount / MAX_GROWTH_FACTOR)))
                .ifPresent(largest -> {
                    standbys.remove(largest);
                    largest.onStreamEnded(runtime.getMonotonicNs());
                });
    }

    @Override
    public StreamObserver<ZoneLogRecord> streamLog(StreamObserver<ZoneLogEnd> response) {
        return new Receiver((ServerCallStreamObserver<ZoneLogEnd>) response);
    }

    private boolean isSuperseded(Standby ended) {
        return standbys.stream()
                .anyMatch(other -> other.getKey().equals(ended.getKey())
                        && other.hasCheckpoint()
                        && other.getLastCutNs() - ended.getLastCutNs() > 0);
    }

    private synchronized boolean tryAdd(Standby standby) {
        long byteCount = standby.estimateBytes() + estimateBytes();
        return admission.admitsStandby(standby.getKey(), byteCount) && standbys.add(standby);
    }

    private final class Receiver implements StreamObserver<ZoneLogRecord> {
        private final ServerCallStreamObserver<ZoneLogEnd> response;
        private @Nullable Standby standby;
        private boolean isRefused;

        Receiver(ServerCallStreamObserver<ZoneLogEnd> response) {
            this.response = response;
            response.setOnCancelHandler(this::endStandby);
        }

        @Override
        public void onNext(ZoneLogRecord record) {
            if (isRefused) {
                return;
            }
            long nowNs = runtime.getMonotonicNs();
            if (standby == null) {
                standby = new Standby(record, nowNs, runtime.getMaxHeapBytes());
                isRefused = !tryAdd(standby);
            }
            if (isRefused || standby.hasEnded() || standby.getTailBytes() > MAX_UNAPPLIED_BYTES) {
                isRefused = true;
                endStandby();
                response.onError(Status.RESOURCE_EXHAUSTED
                        .withDescription("the node cannot keep the standby of " + ZoneKeys.formatName(standby.getKey()))
                        .asRuntimeException());
            } else {
                standby.appendRecord(record, nowNs);
            }
        }

        @Override
        public void onError(Throwable error) {
            endStandby();
        }

        @Override
        public void onCompleted() {
            standbys.remove(standby);
            endStandby();
            if (!isRefused) {
                response.onNext(ZoneLogEnd.getDefaultInstance());
                response.onCompleted();
            }
        }

        private void endStandby() {
            if (standby != null) {
                standby.onStreamEnded(runtime.getMonotonicNs());
            }
        }
    }
}
