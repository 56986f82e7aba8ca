package com.dellwyn.skyline.server.gateway.watch;

import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the sessions of one event loop write. A session flushes as soon as the zones of all its queries have published the next
 * even epoch, so its changes wait for no timer and its queries share one cut. Evaluators skip odd epochs first, so both usually
 * have that cut. See journal/flush-at-epochs.md. Confined to the event loop.
 */
final class FlushSchedule {
    /** A write per connection and epoch would cost about 2 more cores at the full load. */
    private static final int EPOCHS_PER_FLUSH = 2;

    private final Consumer<WatchSession> flusher;
    private final LongSupplier nanoClock;

    /** In the order of their last flushes. */
    private final SequencedMap<WatchSession, Entry> entries = new LinkedHashMap<>();

    private final class Entry implements Runnable {
        final WatchSession session;
        long flushNs = nanoClock.getAsLong();
        long nextEpoch;

        /** The zone that has not reached {@link #nextEpoch}, and runs this entry at each cut. */
        @Nullable
        ZoneProgress awaitedZone;

        Entry(WatchSession session) {
            this.session = session;
        }

        @Override
        public void run() {
            if (Objects.requireNonNull(awaitedZone).epoch >= nextEpoch) {
                ZoneProgress slowest = findSlowestZone();
                if (slowest != null && slowest.epoch < nextEpoch) {
                    awaitZone(slowest);
                } else {
                    startFlush(slowest);
                }
            }
        }

        void startFlush(@Nullable ZoneProgress slowest) {
            flushNs = nanoClock.getAsLong();
            entries.putLast(session, this);
            if (slowest != null) {
                nextEpoch = (slowest.epoch / EPOCHS_PER_FLUSH + 1) * EPOCHS_PER_FLUSH;
            }
            awaitZone(slowest);
            flusher.accept(session);
        }

        @Nullable
        ZoneProgress findSlowestZone() {
            ZoneProgress slowest = null;
            for (GatewayQuery query : session.getQueries()) {
                ZoneProgress zone = query.source == null ? null : query.source.progress;
                if (zone != null && (slowest == null || zone.epoch < slowest.epoch)) {
                    slowest = zone;
                }
            }
            return slowest;
        }

        void awaitZone(@Nullable ZoneProgress zone) {
            if (zone != awaitedZone) {
                if (awaitedZone != null) {
                    awaitedZone.cutListeners.remove(this);
                }
                if (zone != null) {
                    zone.cutListeners.add(this);
                }
                awaitedZone = zone;
            }
        }
    }

    /** {@code flusher} must not add or remove a session. */
    FlushSchedule(Consumer<WatchSession> flusher, LongSupplier nanoClock) {
        this.flusher = flusher;
        this.nanoClock = nanoClock;
    }

    SequencedSet<WatchSession> getSessions() {
        return entries.sequencedKeySet();
    }

    void addSession(WatchSession session) {
        entries.put(session, new Entry(session));
    }

    void removeSession(WatchSession session) {
        Entry entry = entries.remove(session);
        if (entry != null) {
            entry.awaitZone(null);
        }
    }

    /** Flushes the sessions that have not done so for {@code maxIntervalNs}, because the fleet is idle or a zone is late. */
    void flushOverdueSessions(long maxIntervalNs) {
        long nowNs = nanoClock.getAsLong();
        while (!entries.isEmpty() && nowNs - entries.firstEntry().getValue().flushNs >= maxIntervalNs) {
            Entry entry = entries.firstEntry().getValue();
            entry.startFlush(entry.findSlowestZone());
        }
    }
}
