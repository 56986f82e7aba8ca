package com.dellwyn.skyline.server.gateway;

import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.grpc.Status;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * Bounds the watch commands that have arrived in part, which Armeria holds for as long as their streams last. Past the
 * limit, the stream with the oldest one ends. Thread-safe.
 */
final class PartialCommandBudget {
    /** An estimate for the objects that hold one chunk of input or one WebSocket fragment. */
    private static final int PART_OVERHEAD_BYTES = 128;

    /** Holds a few WebSocket messages of the largest size. */
    private static final int MIN_LIMIT_BYTES = 4 << 20;

    private final long maxByteCount;

    /** The accounts that hold bytes, in the order in which their commands began. */
    private final SequencedSet<Account> accounts = new LinkedHashSet<>();

    private long heldByteCount;

    PartialCommandBudget(long maxByteCount) {
        this.maxByteCount = Math.max(MIN_LIMIT_BYTES, maxByteCount);
    }

    synchronized long getHeldByteCount() {
        return heldByteCount;
    }

    /**
     * {@code scanners} creates a function that gets each chunk of one stream. It reports to the account, and returns a copy,
     * because a slice would retain the whole buffer of its read.
     */
    HttpService meterCommands(HttpService service, Function<Account, UnaryOperator<HttpData>> scanners) {
        return service.decorate((delegate, context, request) -> {
            Account account = new Account(context, request);
            var _ = context.log().whenComplete().thenRun(account::close);
            HttpRequest metered = request.mapData(scanners.apply(account));
            context.updateRequest(metered);
            return delegate.serve(context, metered);
        });
    }

    /** The share of one stream. */
    final class Account {
        private final ServiceRequestContext context;
        private final HttpRequest request;
        private long byteCount;
        private boolean isClosed;

        // Confined to the event loop. They describe the current chunk.
        private boolean hasEndedCommand;
        private int fragmentCount;

        private Account(ServiceRequestContext context, HttpRequest request) {
            this.context = context;
            this.request = request;
        }

        void onFragmentEnd() {
            fragmentCount++;
        }

        void onCommandEnd() {
            hasEndedCommand = true;
            fragmentCount = 0;
        }

        /** A chunk that ends within a command is retained whole. */
        void onChunkEnd(int chunkByteCount, boolean isWithinCommand) {
            synchronized (PartialCommandBudget.this) {
                if (hasEndedCommand || !isWithinCommand) {
                    releaseBytes();
                }
                if (isWithinCommand && !isClosed) {
                    addBytes(chunkByteCount + (fragmentCount + 1L) * PART_OVERHEAD_BYTES);
                }
            }
            hasEndedCommand = false;
            fragmentCount = 0;
        }

        private void addBytes(long addedByteCount) {
            byteCount += addedByteCount;
            heldByteCount += addedByteCount;
            accounts.add(this);
            while (heldByteCount > maxByteCount) {
                accounts.getFirst().abortStream();
            }
        }

        private void releaseBytes() {
            heldByteCount -= byteCount;
            byteCount = 0;
            accounts.remove(this);
        }

        private void close() {
            synchronized (PartialCommandBudget.this) {
                isClosed = true;
                releaseBytes();
            }
        }

        private void abortStream() {
            close();
            Status status = Status.RESOURCE_EXHAUSTED.withDescription(
                    "the gateway's incomplete watch commands exceed %d bytes, and this stream has the oldest"
                            .formatted(maxByteCount));
            context.eventLoop().execute(() -> request.abort(status.asRuntimeException()));
        }
    }
}
