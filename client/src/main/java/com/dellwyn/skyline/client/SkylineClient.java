package com.dellwyn.skyline.client;

import com.dellwyn.skyline.api.AddPartitionsRequest;
import com.dellwyn.skyline.api.BackupPage;
import com.dellwyn.skyline.api.BackupRequest;
import com.dellwyn.skyline.api.ChangePage;
import com.dellwyn.skyline.api.ChangePageRequest;
import com.dellwyn.skyline.api.ChangesRequest;
import com.dellwyn.skyline.api.ChangesResponse;
import com.dellwyn.skyline.api.DrainNodeRequest;
import com.dellwyn.skyline.api.ExplainRequest;
import com.dellwyn.skyline.api.ExplainResponse;
import com.dellwyn.skyline.api.ExportPage;
import com.dellwyn.skyline.api.ExportRequest;
import com.dellwyn.skyline.api.FinalizeUpgradeRequest;
import com.dellwyn.skyline.api.FinalizeUpgradeResponse;
import com.dellwyn.skyline.api.GetTruckRequest;
import com.dellwyn.skyline.api.GetTruckResponse;
import com.dellwyn.skyline.api.HoldRequest;
import com.dellwyn.skyline.api.HoldResponse;
import com.dellwyn.skyline.api.Pickup;
import com.dellwyn.skyline.api.ReleaseRequest;
import com.dellwyn.skyline.api.RestoreRequest;
import com.dellwyn.skyline.api.RestoreResponse;
import com.dellwyn.skyline.api.SkylineGrpc.SkylineBlockingStub;
import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.api.SkylineResponse;
import com.dellwyn.skyline.api.StatusRequest;
import com.dellwyn.skyline.api.StatusResponse;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateResult;
import com.google.common.util.concurrent.MoreExecutors;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A client of one cluster. Thread-safe. Calls block, fail over between the gateways until the timeout expires, and
 * throw {@link StatusRuntimeException} on failure.
 */
public final class SkylineClient implements AutoCloseable {
    private final ClientOptions options;
    private final GatewayPool gateways;

    /**
     * Those of closed writers. Reusing them keeps down the number of writers that partitions remember. The last is reused
     * first, because only its {@code writer_id} can cancel the updates that it has abandoned.
     */
    private final Queue<UpdateNumbers> idleNumbers = Collections.asLifoQueue(new ConcurrentLinkedDeque<>());

    private final SharedWriter sharedWriter = new SharedWriter(this::openSharedWriter);

    /** Those of the last shared writer, while it has abandoned updates. Used only under the lock of {@link #sharedWriter}. */
    private @Nullable UpdateNumbers reservedNumbers;

    private final Set<PackedStream> streams = ConcurrentHashMap.newKeySet();
    private final Map<ReleaseRequest, HoldAttempts.PendingRequest> unsettledHolds = HoldAttempts.createUnsettledHolds();

    /** Creates a client with default options. Connections are opened on first use. */
    public SkylineClient(String... urls) {
        this(new ClientOptions(List.of(urls)));
    }

    public SkylineClient(ClientOptions options) {
        this.options = new ClientOptions(options);
        gateways = new GatewayPool(this.options);
    }

    public static Pickup createPickup(double lat, double lon) {
        return Pickup.newBuilder().setLat(lat).setLon(lon).build();
    }

    /** Opens a writer for a stream of updates. Close it before the client. */
    public UpdateWriter openWriter() {
        UpdateNumbers numbers = takeIdleNumbers();
        return new UpdateWriter(options, gateways, numbers, () -> idleNumbers.add(numbers));
    }

    private UpdateWriter openSharedWriter() {
        UpdateNumbers numbers = reservedNumbers != null ? reservedNumbers : takeIdleNumbers();
        return new UpdateWriter(options, gateways, numbers, () -> {
            reservedNumbers = numbers.hasAbandonedUpdates() ? numbers : null;
            if (reservedNumbers == null) {
                idleNumbers.add(numbers);
            }
        });
    }

    private UpdateNumbers takeIdleNumbers() {
        return Objects.requireNonNullElseGet(idleNumbers.poll(), UpdateNumbers::new);
    }

    /** Applies any number of updates as {@link UpdateWriter} does, and returns their results in order. */
    public List<UpdateResult> applyUpdates(List<Update> updates) {
        return sharedWriter.applyUpdates(updates);
    }

    /** Opens a connection for standing queries with their current answers. */
    public Watcher openWatcher() {
        return new Watcher(openStream(MoreExecutors.newSequentialExecutor(Threads.LISTENER_EXECUTOR)));
    }

    /**
     * Opens a connection for standing queries without their answers. It has no platform thread of its own: its
     * listeners run on event loops that all connections of this client share, and must not block.
     */
    public PackedStream openPackedStream() {
        return openStream(Runnable::run);
    }

    public SkylineResponse querySkyline(SkylineRequest request) {
        Utf8Fields.requireEncodable(request);
        return callWithRetries(stub -> stub.querySkyline(request));
    }

    public ExplainResponse explainTruck(ExplainRequest request) {
        Utf8Fields.requireEncodable(request);
        return callWithRetries(stub -> stub.explainTruck(request));
    }

    /** Reads a truck linearizably. The result is empty if the truck is absent. */
    public Optional<GetTruckResponse> getTruck(String truckId) {
        Utf8Fields.requireEncodable("truck_id", truckId);
        var request = GetTruckRequest.newBuilder().setTruckId(truckId).build();
        try {
            return Optional.of(callWithRetries(stub -> stub.getTruck(request)));
        } catch (StatusRuntimeException e) {
            if (e.getStatus().getCode() == Status.Code.NOT_FOUND) {
                return Optional.empty();
            }
            throw e;
        }
    }

    /**
     * Books a truck, or extends or confirms its hold. Draw each new {@code hold_id} at random, as from {@link
     * java.util.UUID#randomUUID}. After UNKNOWN, repeat the request with this client or release that id. Any other failure means that this call
     * has changed nothing.
     */
    public HoldResponse holdTruck(HoldRequest request) {
        Utf8Fields.requireEncodable("truck_id", request.getTruckId());
        Utf8Fields.requireEncodable("hold_id", request.getHoldId());
        var attempts = new HoldAttempts(
                request, unsettledHolds, new ElapsedClock(System::nanoTime, System::currentTimeMillis));
        try {
            attempts.completePendingRelease(this::releaseHold);
            return callWithRetries(attempts::sendAttempt, attempts::mayRetry, 0);
        } catch (StatusRuntimeException e) {
            throw attempts.settleFailure(e, this::releaseHold);
        }
    }

    /** Ends only the request's {@code hold_id}, also if its hold has not arrived yet. */
    public HoldResponse releaseHold(ReleaseRequest request) {
        Utf8Fields.requireEncodable("truck_id", request.getTruckId());
        Utf8Fields.requireEncodable("hold_id", request.getHoldId());
        HoldResponse response = callWithRetries(stub -> stub.releaseHold(request));
        unsettledHolds.remove(request);
        return response;
    }

    /**
     * Returns the next changes of the whole fleet, and waits up to {@code wait} for the first. That extends the timeout.
     *
     * @param after the {@code through} of the previous page, or the cut of an export. If it is empty, the feed starts now.
     */
    public ChangePage readChanges(List<Long> after, Duration wait) {
        var request = ChangePageRequest.newBuilder()
                .addAllAfter(after)
                .setWaitMs(wait.toMillis())
                .build();
        return callWithRetries(stub -> stub.readChanges(request), () -> true, Math.max(0, wait.toNanos()));
    }

    /** Returns one page of the changes of {@code partition} whose sequence is greater than {@code after}. */
    public ChangesResponse getChanges(int partition, long after) {
        var request = ChangesRequest.newBuilder()
                .setPartition(partition)
                .setAfter(after)
                .build();
        return callWithRetries(stub -> stub.getChanges(request));
    }

    public StatusResponse getStatus() {
        return callWithRetries(stub -> stub.getStatus(StatusRequest.getDefaultInstance()));
    }

    /** Marks a node as draining. {@link #getStatus} shows its replicas and zones as they move. */
    public void drainNode(int nodeId) {
        var request = DrainNodeRequest.newBuilder().setNodeId(nodeId).build();
        callWithRetries(stub -> stub.drainNode(request));
    }

    /** Activates the cluster version of the release that all nodes run. An earlier release cannot join afterwards. */
    public FinalizeUpgradeResponse finalizeUpgrade() {
        return callWithRetries(stub -> stub.finalizeUpgrade(FinalizeUpgradeRequest.getDefaultInstance()));
    }

    /** Starts to grow the cluster to {@code partitionCount} partitions. {@link #getStatus} shows the progress. */
    public void addPartitions(int partitionCount) {
        var request = AddPartitionsRequest.newBuilder()
                .setPartitionCount(partitionCount)
                .build();
        callWithRetries(stub -> stub.addPartitions(request));
    }

    /**
     * Passes the fleet at one cut to {@code pageConsumer}. A failure after the first page is thrown and not retried,
     * because another attempt would have another cut.
     */
    public void exportFleet(Consumer<ExportPage> pageConsumer) {
        try (Stream<ExportPage> pages = exportFleet()) {
            pages.forEachOrdered(pageConsumer);
        }
    }

    /** The same as a stream, which the caller must close. */
    public Stream<ExportPage> exportFleet() {
        return streamPages(stub -> stub.exportFleet(ExportRequest.getDefaultInstance()));
    }

    /** Returns every row at one cut, and fails as {@link #exportFleet} does. Close the stream. Needs an admin's token. */
    public Stream<BackupPage> backupFleet() {
        return streamPages(stub -> stub.backupFleet(BackupRequest.getDefaultInstance()));
    }

    /** Executes one step of a restore. Needs an admin's token. */
    public RestoreResponse restoreFleet(RestoreRequest request) {
        return callWithRetries(stub -> stub.restoreFleet(request));
    }

    /** Closes every connection, and ends every standing query. */
    @Override
    public void close() {
        streams.forEach(PackedStream::close);
        gateways.close();
    }

    private PackedStream openStream(Executor listenerExecutor) {
        gateways.requireOpen();
        var stream = new PackedStream(options, gateways, listenerExecutor, streams::remove);
        streams.add(stream);
        return stream;
    }

    /** Retries until the first page arrives. Closing the stream cancels the call. */
    private <P> Stream<P> streamPages(Function<SkylineBlockingStub, Iterator<P>> call) {
        return retryAttempts(
                (gateway, timeoutNanos) -> gateways.openPageStream(gateway, timeoutNanos, call), () -> true, 0);
    }

    private <T> T callWithRetries(Function<SkylineBlockingStub, T> call) {
        return callWithRetries(call, () -> true, 0);
    }

    private <T> T callWithRetries(Function<SkylineBlockingStub, T> call, BooleanSupplier allowsRetry, long waitNanos) {
        return retryAttempts(
                (gateway, timeoutNanos) -> gateways.callGateway(gateway, timeoutNanos, call), allowsRetry, waitNanos);
    }

    /**
     * {@code allowsRetry} is asked before each retry. The gateway may hold each attempt for {@code waitNanos} on purpose. A single
     * URL has an attempt timeout too, because it may be that of a load balancer.
     */
    private <T> T retryAttempts(BiFunction<Gateway, Long, T> attempt, BooleanSupplier allowsRetry, long waitNanos) {
        long deadlineNanos = System.nanoTime() + options.timeout.toNanos() + waitNanos;
        long attemptNanos = options.attemptTimeout.toNanos() + waitNanos;
        for (int attemptCount = 1; ; attemptCount++) {
            Gateway gateway = gateways.selectForRequest();
            long timeoutNanos = Math.min(attemptNanos, deadlineNanos - System.nanoTime());
            try {
                return attempt.apply(gateway, timeoutNanos);
            } catch (StatusRuntimeException e) {
                Status status = Failures.classifyFailure(e);
                long backoffNanos = RetryPolicy.computeBackoffNanos(attemptCount);
                boolean retryable = RetryPolicy.isRetryable(status.getCode().name());
                if (retryable) {
                    gateways.recordFailure(gateway, status);
                }
                if (!retryable
                        || Thread.currentThread().isInterrupted()
                        || System.nanoTime() + 2 * backoffNanos >= deadlineNanos) {
                    throw Failures.describeFailure(gateway.url, status).asRuntimeException();
                }
                if (status.getCode() == Status.Code.DEADLINE_EXCEEDED) {
                    attemptNanos = 2 * timeoutNanos;
                }
                LockSupport.parkNanos(backoffNanos);
                if (!allowsRetry.getAsBoolean()) {
                    throw Failures.describeFailure(gateway.url, status).asRuntimeException();
                }
            }
        }
    }
}
