package com.dellwyn.skyline.bench.workload;

import com.dellwyn.skyline.api.Update;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Passes on the updates of a source, of which those with {@code observed_at_ms} come from one telematics provider. In
 * seconds 5 to 20 of each minute the provider sends nothing. Then it sends new reports at once, and within 3 s also
 * replays all since second 0, its last checkpoint. So some replayed reports are repeated, and some are late.
 */
final class ProviderOutage implements UpdateSource {
    private static final double SILENCE_START_SECONDS = 5;
    private static final double REPLAY_SECONDS = 3;

    private final UpdateSource source;
    private final Queue<Update> backlog = new ArrayDeque<>();

    /** By truck id, the highest {@code observed_at_ms} that has been delivered. */
    private final Object2LongMap<String> newestTimesMs = new Object2LongOpenHashMap<>();

    /** The next update of {@link #source} that is not withheld. */
    private @Nullable Update nextUpdate;

    private double nextUpdateSeconds;
    private double nextReplaySeconds = Double.POSITIVE_INFINITY;
    private double replayIntervalSeconds;

    ProviderOutage(UpdateSource source) {
        this.source = source;
        newestTimesMs.defaultReturnValue(-1);
    }

    @Override
    public double getNextSeconds() {
        while (nextUpdate == null && source.getNextSeconds() <= nextReplaySeconds) {
            readSource();
        }
        return nextUpdate == null ? nextReplaySeconds : Math.min(nextUpdateSeconds, nextReplaySeconds);
    }

    @Override
    public Delivery createNextDelivery() {
        Update update;
        if (getNextSeconds() == nextReplaySeconds) {
            update = backlog.remove();
            nextReplaySeconds =
                    backlog.isEmpty() ? Double.POSITIVE_INFINITY : nextReplaySeconds + replayIntervalSeconds;
        } else {
            update = Objects.requireNonNull(nextUpdate);
            nextUpdate = null;
        }
        if (!update.hasObservedAtMs()) {
            return new Delivery(update);
        }
        long newestTimeMs = newestTimesMs.getLong(update.getTruckId());
        newestTimesMs.put(update.getTruckId(), Math.max(newestTimeMs, update.getObservedAtMs()));
        return new Delivery(update, update.getObservedAtMs() <= newestTimeMs);
    }

    private void readSource() {
        nextUpdateSeconds = source.getNextSeconds();
        nextUpdate = source.createNextDelivery().update();
        double periodSeconds = nextUpdateSeconds % STRESS_PERIOD_SECONDS;
        if (periodSeconds < STRESS_START_SECONDS && nextUpdate.hasObservedAtMs()) {
            backlog.add(nextUpdate);
            nextReplaySeconds = nextUpdateSeconds - periodSeconds + STRESS_START_SECONDS;
            replayIntervalSeconds = REPLAY_SECONDS / backlog.size();
            if (periodSeconds >= SILENCE_START_SECONDS) {
                nextUpdate = null;
            }
        }
    }
}
