package com.dellwyn.skyline.server.coordinator.answer;

import com.dellwyn.skyline.engine.zone.Query;
import com.dellwyn.skyline.server.memory.ZoneAccount;
import com.dellwyn.skyline.server.proto.QuerySpec;
import com.dellwyn.skyline.server.proto.ResumePoint;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The recent changes of a zone's answers, from which a query resumes. An answer is a function of a spec and a cut, so any
 * query with an equal spec supplies them, whichever client, gateway or coordinator it came from. A query that has lost its
 * client is <em>detached</em>: it is still evaluated for a while, and only logs its deltas. See journal/resume.md. Used on
 * the zone's thread.
 */
public final class AnswerHistory {
    /** How long a cut can be resumed after its successor, and how long a query stays detached. */
    static final long RETENTION_NS = TimeUnit.SECONDS.toNanos(10);

    private static final long MAX_LOG_BYTES =
            Math.min(32 << 20, Runtime.getRuntime().maxMemory() / 256);

    /** The most missed changes that a resumption sends. The largest reset has about this size. */
    private static final int MAX_RESUMED_BYTES = 2 << 20;

    /** Beyond this many, the detached queries number at most the peak of the attached ones, so churn cannot pile them up. */
    private static final int SPARE_DETACHED_COUNT = 64;

    /** A query's objects here and in the zone's engine, without its members. */
    private static final long BYTES_PER_QUERY = 1_200;

    /** A spec has the text of its selector, and the query has the parsed one. */
    private static final long BYTES_PER_SELECTOR_CHARACTER = 4;

    /** The changes that follow the cut are in the log from {@code endAddress} on. */
    private record LoggedCut(long number, LongList sequences, long endAddress, long timeNs) {}

    /** A query that continues a held answer, the changes from that answer to the latest cut, and its {@link RevertedTrucks}. */
    record Resumption(ServedQuery served, ByteString missedChanges, Set<String> revertedIds) {}

    private final Consumer<Query> queryCloser;

    private final LongSupplier nanoClock;
    private final ZoneAccount details;
    private final DeltaLog log = new DeltaLog();
    private final List<LoggedCut> cuts = new ArrayList<>();
    private final SetMultimap<QuerySpec, ServedQuery> attached = LinkedHashMultimap.create();

    /** Its values are in the order of their expiry. */
    private final SetMultimap<QuerySpec, ServedQuery> detached = LinkedHashMultimap.create();

    /** The most attached queries since none was detached. */
    private int peakAttachedCount;

    private long queryBytes;

    /** {@code queryCloser} ends the evaluation of a query. */
    public AnswerHistory(Consumer<Query> queryCloser, LongSupplier nanoClock, ZoneAccount details) {
        this.details = details;
        this.queryCloser = queryCloser;
        this.nanoClock = nanoClock;
    }

    public int getAttachedCount() {
        return attached.size();
    }

    /** Returns the heap usage of the log, and of the queries without their members. */
    public long countBytes() {
        return log.countBytes() + queryBytes;
    }

    private static long estimateQueryBytes(QuerySpec spec) {
        return BYTES_PER_QUERY
                + BYTES_PER_SELECTOR_CHARACTER * spec.getSelector().length();
    }

    public List<QuerySpec> listAttachedSpecs() {
        return List.copyOf(attached.keys());
    }

    /** Records that the deltas so far lead to {@code cut}. */
    public void addCut(long[] cut) {
        if (cuts.isEmpty() || !cuts.getLast().sequences().equals(LongList.of(cut))) {
            long number = cuts.isEmpty() ? 0 : cuts.getLast().number() + 1;
            cuts.add(new LoggedCut(number, LongList.of(cut), log.getEndAddress(), nanoClock.getAsLong()));
        }
    }

    /** Returns an attached query whose history begins at the latest cut. The caller must open it. */
    ServedQuery addQuery(QuerySpec spec) {
        ServedQuery served = new ServedQuery(spec, log, details, cuts.getLast().number());
        queryBytes += estimateQueryBytes(spec);
        attached.put(spec, served);
        peakAttachedCount = Math.max(peakAttachedCount, attached.size());
        return served;
    }

    /**
     * Returns an attached query with the history that follows {@code held}, or null if there is none. It is {@code shadow}, or
     * a detached query that is still open, or else a new one. {@code spec} is what the client asks for now.
     */
    @Nullable
    Resumption resumeQuery(ResumePoint held, QuerySpec spec, @Nullable ServedQuery shadow) {
        LoggedCut cut = findCut(new LongArrayList(held.getCutList()));
        if (cut == null) {
            return null;
        }
        ServedQuery unmoved = findSource(held, cut, shadow);
        ServedQuery source = unmoved == null ? findMovedSource(held, cut, spec) : unmoved;
        if (source == null) {
            return null;
        }
        long firstAddress =
                unmoved == null ? Objects.requireNonNull(source.origin).firstAddress() : source.buffer.moveEndAddress;
        ByteString changes =
                log.readChanges(source.buffer.lastAddress, Math.max(firstAddress, cut.endAddress()), MAX_RESUMED_BYTES);
        if (changes == null) {
            return null;
        }
        Set<String> revertedIds = RevertedTrucks.findTruckIds(held.getLaterChanges(), changes);
        if (source.spec.hasWindow() && !revertedIds.isEmpty()) {
            return null;
        }
        if (source == shadow || detached.containsEntry(source.spec, source)) {
            attachQuery(source);
            return new Resumption(source, changes, revertedIds);
        }
        // The source's spec has been validated.
        ServedQuery served = addQuery(source.spec);
        if (served.buffer.digests == null) {
            served.firstCutNumber = source.firstCutNumber;
            served.buffer.lastAddress = source.buffer.lastAddress;
            served.buffer.moveEndAddress = source.buffer.moveEndAddress;
        } else {
            // The new window's scan may select other trucks than the source holds, so it takes only the source's
            // digest, and not its history.
            served.buffer.digests.current = Objects.requireNonNull(source.buffer.digests).current;
        }
        return new Resumption(served, changes, revertedIds);
    }

    /** Begins the history of another spec for an attached query. */
    void moveQuery(ServedQuery served, QuerySpec spec) {
        attached.remove(served.spec, served);
        served.origin = new ServedQuery.Origin(served.spec, served.firstCutNumber, served.buffer.moveEndAddress);
        queryBytes += estimateQueryBytes(spec) - estimateQueryBytes(served.spec);
        served.spec = spec;
        served.firstCutNumber = cuts.getLast().number();
        if (served.buffer.digests != null) {
            served.buffer.digests.lastAddress = DeltaLog.NO_RECORD;
        }
        attached.put(spec, served);
    }

    @Nullable
    ServedQuery findDetached(QuerySpec spec) {
        return Iterables.getFirst(detached.get(spec), null);
    }

    /** Ends the expiry of a query. */
    void attachQuery(ServedQuery served) {
        detached.remove(served.spec, served);
        attached.put(served.spec, served);
        peakAttachedCount = Math.max(peakAttachedCount, attached.size());
    }

    void detachQuery(ServedQuery served) {
        attached.remove(served.spec, served);
        served.buffer.detachOutput();
        served.expiryNs = nanoClock.getAsLong() + RETENTION_NS;
        detached.put(served.spec, served);
    }

    void closeQuery(ServedQuery served) {
        attached.remove(served.spec, served);
        detached.remove(served.spec, served);
        queryBytes -= estimateQueryBytes(served.spec);
        queryCloser.accept(served.query);
    }

    /** Closes the detached queries whose logs lack a delta. */
    public void closeDroppedQueries() {
        List.copyOf(detached.values()).stream()
                .filter(served -> served.buffer.hasDroppedDelta())
                .forEach(this::closeQuery);
    }

    /** Drops the cuts and the detached queries that are past their time or their budget. */
    public void discardExpired() {
        long nowNs = nanoClock.getAsLong();
        while (!detached.isEmpty()) {
            ServedQuery oldest = detached.values().iterator().next();
            if (oldest.expiryNs - nowNs > 0 && detached.size() <= peakAttachedCount + SPARE_DETACHED_COUNT) {
                break;
            }
            closeQuery(oldest);
        }
        if (detached.isEmpty()) {
            peakAttachedCount = attached.size();
        }
        while (cuts.size() > 1
                && (nowNs - cuts.get(1).timeNs() > RETENTION_NS
                        || log.getEndAddress() - cuts.getFirst().endAddress() > MAX_LOG_BYTES)) {
            cuts.removeFirst();
            log.discardBefore(cuts.getFirst().endAddress());
        }
    }

    private @Nullable LoggedCut findCut(LongList sequences) {
        return cuts.reversed().stream()
                .filter(cut -> cut.sequences().equals(sequences))
                .findFirst()
                .orElse(null);
    }

    /** Finds a query that has moved from {@code held} to {@code spec}. A failing gateway can forward a move and lose its answer. */
    private @Nullable ServedQuery findMovedSource(ResumePoint held, LoggedCut cut, QuerySpec spec) {
        for (ServedQuery served : Iterables.concat(detached.get(spec), attached.get(spec))) {
            ServedQuery.Origin origin = served.origin;
            if (origin != null
                    && served.buffer.isMoveLogged
                    && origin.spec().equals(held.getSpec())
                    && origin.firstCutNumber() <= cut.number()
                    && cut.number() <= served.firstCutNumber
                    && held.getLaterChanges().isEmpty()) {
                return served;
            }
        }
        return null;
    }

    /** An attached query also serves: its gateway may not have noticed yet that the client is gone. */
    private @Nullable ServedQuery findSource(ResumePoint held, LoggedCut cut, @Nullable ServedQuery shadow) {
        Iterable<ServedQuery> candidates = Iterables.concat(
                shadow != null && shadow.spec.equals(held.getSpec()) ? List.of(shadow) : List.of(),
                detached.get(held.getSpec()),
                attached.get(held.getSpec()));
        for (ServedQuery served : candidates) {
            WindowDigests digests = served.buffer.digests;
            if (served.firstCutNumber <= cut.number()
                    && (digests == null || digests.hadDigest(held.getWindowDigest(), cut.endAddress()))) {
                return served;
            }
        }
        return null;
    }
}
