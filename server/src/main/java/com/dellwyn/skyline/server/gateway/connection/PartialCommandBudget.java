package com.dellwyn.skyline.server.gateway.connection;

import com.dellwyn.skyline.server.memory.BytePool;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.grpc.Status;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;

/**
 * Bounds the watch commands that have arrived in part, which Armeria holds for as long as their streams last. Past the
 * limit, the stream with the oldest one ends. Thread-safe.
 */
public final class PartialCommandBudget {
    /** An estimate for the objects that hold one chunk of input or one WebSocket fragment. */
    private static final int PART_OVERHEAD_BYTES = 128;

    /** Holds a few WebSocket messages of the largest size. */
    private static final int MIN_LIMIT_BYTES = 4 << 20;

    public final BytePool pool;
    private final LongSupplier nanoClock;

    public PartialCommandBudget(long maxByteCount, LongSupplier nanoClock) {
        pool = new BytePool(Math.max(MIN_LIMIT_BYTES, maxByteCount));
        this.nanoClock = nanoClock;
    }

    /**
     * {@code scanners} creates a function that gets each chunk of one stream. It reports to the account, and returns a copy,
     * because a slice would retain the whole buffer of its read.
     */
    public HttpService meterCommands(HttpService service, Function<Account, UnaryOperator<HttpData>> scanners) {
        return service.decorate((delegate, context, request) -> {
            Account account = new Account(context, request);
            var _ = context.log().whenComplete().thenRun(account.bytes::close);
            HttpRequest metered = request.mapData(scanners.apply(account));
            context.updateRequest(metered);
            return delegate.serve(context, metered);
        });
    }

    /** The share of one stream. Confined to its event loop. */
    public final class Account {
        private final BytePool.Account bytes;

        // These two fields describe the current chunk.
        private boolean hasEndedCommand;
        private int fragmentCount;

        private Account(ServiceRequestContext context, HttpRequest request) {
            bytes = pool.openAccount(() -> {
                Status status = Status.RESOURCE_EXHAUSTED.withDescription(
                        "the gateway's incomplete watch commands exceed %d bytes, and this stream has the oldest"
                                .formatted(pool.getLimitBytes()));
                context.eventLoop().execute(() -> request.abort(status.asRuntimeException()));
            });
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
            if (bytes.getBytes() > 0 && (hasEndedCommand || !isWithinCommand)) {
                bytes.clearDeadline();
                bytes.releaseBytes();
            }
            if (isWithinCommand) {
                if (bytes.getBytes() == 0) {
                    bytes.setDeadline(nanoClock.getAsLong());
                }
                bytes.addBytes(chunkByteCount + (fragmentCount + 1L) * PART_OVERHEAD_BYTES);
                pool.evictStalled(nanoClock.getAsLong());
            }
            hasEndedCommand = false;
            fragmentCount = 0;
        }
    }
}
