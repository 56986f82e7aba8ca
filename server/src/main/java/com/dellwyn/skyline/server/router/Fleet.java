package com.dellwyn.skyline.server.router;

import com.dellwyn.skyline.api.BackupPage;
import com.dellwyn.skyline.api.ChangePage;
import com.dellwyn.skyline.api.ChangePageRequest;
import com.dellwyn.skyline.api.ChangesRequest;
import com.dellwyn.skyline.api.ChangesResponse;
import com.dellwyn.skyline.api.ExportPage;
import com.dellwyn.skyline.api.GetTruckResponse;
import com.dellwyn.skyline.api.HoldRequest;
import com.dellwyn.skyline.api.HoldResponse;
import com.dellwyn.skyline.api.ReleaseRequest;
import com.dellwyn.skyline.api.RestoreRequest;
import com.dellwyn.skyline.api.RestoreResponse;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.UpdateResponse;
import com.dellwyn.skyline.server.security.Caller;
import io.grpc.Status;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A gateway's access to all partitions: validation, routing, batching and retries. Thread-safe and non-blocking.
 * Futures complete in bounded time, and fail with a {@link io.grpc.StatusRuntimeException} that is fit for the client.
 */
public interface Fleet {
    /** The fleet at one cut, read one page at a time. */
    interface Export<P> extends AutoCloseable {
        /** Returns the next page, or empty after the last. There is at least one page. */
        CompletableFuture<Optional<P>> readPage();

        @Override
        void close();
    }

    /** Decides when the read of a feed's page starts, or refuses it. */
    interface PageScheduler {
        /** {@code read} asks the replica on {@code nodeId} first. */
        CompletableFuture<ChangesResponse> scheduleRead(int nodeId, Supplier<CompletableFuture<ChangesResponse>> read);
    }

    /** The caller's part in a long poll of the change feed. */
    interface Poll {
        /** Decides when {@code read} starts, or refuses it. A page without changes is not sent, and the poll continues. */
        default CompletableFuture<ChangePage> scheduleRead(Supplier<CompletableFuture<ChangePage>> read) {
            return read.get();
        }

        /** Returns whether to stop waiting for a change. */
        default boolean shouldEnd() {
            return false;
        }
    }

    CompletableFuture<UpdateResponse> applyUpdates(UpdateRequest request);

    /** Applies only the updates that the scope {@code carrier} allows. The others get PERMISSION_DENIED. */
    CompletableFuture<UpdateResponse> applyCarrierUpdates(UpdateRequest request, String carrierId);

    /** Returns the INVALID_ARGUMENT errors that {@link #applyUpdates} would report, by index. It sends no message. */
    Map<Integer, Status> findInvalidUpdates(UpdateRequest request);

    /** Returns the partition that probably owns the truck of {@code update}, or -1. It sends no message. */
    default int guessPartition(Update update) {
        return -1;
    }

    /** Throws RESOURCE_EXHAUSTED if a large request of updates would be refused now, so that it need not be read. */
    void checkBulkCapacity();

    CompletableFuture<HoldResponse> holdTruck(HoldRequest request, Caller caller);

    CompletableFuture<HoldResponse> releaseHold(ReleaseRequest request, Caller caller);

    CompletableFuture<GetTruckResponse> getTruck(String truckId);

    /**
     * Calls {@code scheduler} only after a replica has reported changes to read. An empty page and an unavailable partition
     * need almost no memory or CPU time, so they neither wait for other pages nor delay them.
     */
    CompletableFuture<ChangesResponse> getChanges(ChangesRequest request, PageScheduler scheduler);

    default CompletableFuture<ChangesResponse> getChanges(ChangesRequest request) {
        return getChanges(request, (_, read) -> read.get());
    }

    /** Returns the next changes of all partitions, through a causally closed cut. */
    CompletableFuture<ChangePage> readChanges(ChangePageRequest request, Poll poll);

    CompletableFuture<Export<ExportPage>> openExport();

    CompletableFuture<Export<BackupPage>> openBackup();

    CompletableFuture<RestoreResponse> restoreFleet(RestoreRequest request);

    /** Returns whether the last {@link #confirmSequences} failed because of an unfinished restore. */
    default boolean isRestoring() {
        return false;
    }

    /**
     * Returns for each partition a sequence that covers every update acknowledged before this call, confirmed by a read
     * index, or -1 if the partition confirmed none within about 1.3 s. Concurrent calls share their messages. Fails with
     * UNAVAILABLE during a restore, when no cut may count as fresh.
     */
    CompletableFuture<long[]> confirmSequences();

    /**
     * Returns a sequence from before the log of {@code partition} continued above all bases, if {@link #confirmSequences} has
     * learned one, or else 0. Only that identifies such a log.
     */
    default long getOriginSequence(int partition) {
        return 0;
    }

    /** Returns whether a result of {@link #confirmSequences} lacks a partition because this node does not reach most of its replicas. */
    default boolean isCutOff(long[] sequences) {
        return false;
    }

    /** Returns what the results of this gateway's updates have confirmed, which costs no message. */
    default Optional<Confirmation> findLatestConfirmation() {
        return Optional.empty();
    }
}
