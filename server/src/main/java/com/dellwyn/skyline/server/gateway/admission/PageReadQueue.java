package com.dellwyn.skyline.server.gateway.admission;

import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.runtime.TaskGuard;
import com.linecorp.armeria.common.logging.RequestLogProperty;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.grpc.Status;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Limits the pages of feeds and exports that a gateway reads and encodes at a time, because they use the threads that also
 * serve updates and answers. Clients that wait get equal numbers of pages. Thread-safe. See journal/bugs/reads-delay-answers.md.
 */
public final class PageReadQueue {
    static final Duration MAX_WAIT = Duration.ofSeconds(5);

    /** A page that takes longer to arrive waits for its replica and uses no CPU time, so another may start. */
    static final long SLOW_READ_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /** All slow reads can end at once, and a page takes several MB once it is decoded and encoded. */
    private static final int HEAP_BYTES_PER_READ = 32 << 20;

    /** An export reads from all partitions, so exports share one source, which is no node's id. */
    private static final int EXPORT_SOURCE_ID = -1;

    /** So do the pages that merge all feeds. */
    private static final int MERGED_SOURCE_ID = -2;

    private static final class Page {
        final CompletableFuture<Boolean> start = new CompletableFuture<>();
        final long arrivalNs;
        final int sourceId;
        long startNs;
        volatile boolean isRead;

        Page(long arrivalNs, int sourceId) {
            this.arrivalNs = arrivalNs;
            this.sourceId = sourceId;
        }

        boolean isRefusable() {
            return sourceId != EXPORT_SOURCE_ID;
        }
    }

    private final NodeRuntime runtime;
    private final ScheduledExecutorService timer;
    private final int maxActiveCount;
    private final int maxStartedCount;
    private final Counter refusals;
    private final FairQueue<Page> waitingPages = new FairQueue<>(_ -> 1_000);
    private final Set<Page> startedPages = new HashSet<>();
    private boolean isTimerScheduled;

    public PageReadQueue(NodeRuntime runtime, ScheduledExecutorService timer, MeterRegistry registry) {
        this.runtime = runtime;
        this.timer = timer;
        maxActiveCount = Math.clamp(runtime.getCoreCount() / 2, 1, 8);
        maxStartedCount = Math.clamp(runtime.getMaxHeapBytes() / HEAP_BYTES_PER_READ, 16, 64);
        refusals = registry.counter("skyline.gateway.refusals", "request", "feed");
    }

    /**
     * Returns the result of {@code read}, or a failure with RESOURCE_EXHAUSTED after {@link #MAX_WAIT}. The page counts until the
     * request's response is encoded.
     *
     * @param nodeId the node whose replica {@code read} asks first
     */
    public <T> CompletableFuture<T> readFeedPage(
            ServiceRequestContext context, int nodeId, Supplier<CompletableFuture<T>> read) {
        return readRequestedPage(context, nodeId, read, _ -> true);
    }

    /** Like {@link #readFeedPage}, for the changes of all partitions. A page that {@code isSent} refuses stops counting at once. */
    public <T> CompletableFuture<T> readMergedPage(
            ServiceRequestContext context, Supplier<CompletableFuture<T>> read, Predicate<T> isSent) {
        return readRequestedPage(context, MERGED_SOURCE_ID, read, isSent);
    }

    private <T> CompletableFuture<T> readRequestedPage(
            ServiceRequestContext context, int sourceId, Supplier<CompletableFuture<T>> read, Predicate<T> isSent) {
        CompletableFuture<Boolean> encodingEnd = new CompletableFuture<>();
        CompletableFuture<T> result = readPage(
                ClientKey.fromRequest(context),
                sourceId,
                () -> context.log().isComplete()
                        ? CompletableFuture.failedFuture(Status.CANCELLED.asRuntimeException())
                        : read.get(),
                encodingEnd);
        var _ = result.thenCompose(page -> isSent.test(page)
                        ? context.log().whenAvailable(RequestLogProperty.RESPONSE_HEADERS)
                        : CompletableFuture.completedFuture(null))
                .whenComplete((_, _) -> encodingEnd.complete(true));
        return result;
    }

    <T> CompletableFuture<T> readPage(
            Object client, int nodeId, Supplier<CompletableFuture<T>> read, CompletableFuture<?> encodingEnd) {
        Page page = addPage(client, nodeId);
        CompletableFuture<T> result = startRead(page, read);
        var _ = CompletableFuture.allOf(result, encodingEnd).whenComplete((_, _) -> endPage(page));
        return result;
    }

    /** Blocks until {@code encoder} has returned. Each {@code export} counts as a client. Their number is limited, so no page is refused. */
    public <T, R> R readExportPage(Object export, Supplier<CompletableFuture<T>> read, Function<T, R> encoder) {
        Page page = addPage(export, EXPORT_SOURCE_ID);
        try {
            return encoder.apply(startRead(page, read).join());
        } finally {
            endPage(page);
        }
    }

    private static <T> CompletableFuture<T> startRead(Page page, Supplier<CompletableFuture<T>> read) {
        return page.start.thenCompose(_ -> read.get()).whenComplete((_, _) -> page.isRead = true);
    }

    private synchronized Page addPage(Object client, int sourceId) {
        Page page = new Page(runtime.getMonotonicNs(), sourceId);
        waitingPages.addElement(client, page);
        startPages();
        return page;
    }

    private synchronized void endPage(Page page) {
        startedPages.remove(page);
        startPages();
    }

    private void startPages() {
        long nowNs = runtime.getMonotonicNs();
        while (!waitingPages.isEmpty()
                && startedPages.size() < maxStartedCount
                && countActivePages(nowNs) < maxActiveCount) {
            Page page = removeNextPage();
            if (page == null) {
                break;
            }
            page.startNs = nowNs;
            startedPages.add(page);
            runtime.startVirtualThread(() -> page.start.complete(true));
        }
        if (!waitingPages.isEmpty() && !isTimerScheduled) {
            isTimerScheduled = true;
            TaskGuard.scheduleTask(timer, SLOW_READ_NS / 4, this::onTimer);
        }
    }

    /** A source starts no page while it has as many unread ones as slots are free, so slow replicas leave slots for the others. */
    private @Nullable Page removeNextPage() {
        int freeSlotCount = maxStartedCount - startedPages.size();
        Map<Integer, Long> unreadCountsBySource = startedPages.stream()
                .filter(page -> !page.isRead)
                .collect(Collectors.groupingBy(page -> page.sourceId, Collectors.counting()));
        return waitingPages
                .removeNextEligible(page -> unreadCountsBySource.getOrDefault(page.sourceId, 0L) < freeSlotCount)
                .orElse(null);
    }

    private long countActivePages(long nowNs) {
        return startedPages.stream()
                .filter(page -> page.isRead || nowNs - page.startNs < SLOW_READ_NS)
                .count();
    }

    private synchronized void onTimer() {
        isTimerScheduled = false;
        long nowNs = runtime.getMonotonicNs();
        waitingPages.removeExpired(
                page -> page.isRefusable() && nowNs - page.arrivalNs >= MAX_WAIT.toNanos(), this::refusePage);
        startPages();
    }

    private void refusePage(Page page) {
        refusals.increment();
        runtime.startVirtualThread(() -> page.start.completeExceptionally(Status.RESOURCE_EXHAUSTED
                .withDescription(
                        "the read has waited %d s behind other pages of feeds and exports; retry with fewer reads at a time"
                                .formatted(MAX_WAIT.toSeconds()))
                .asRuntimeException()));
    }
}
