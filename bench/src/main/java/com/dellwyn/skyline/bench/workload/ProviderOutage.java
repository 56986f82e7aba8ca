package com.dellwyn.skyline.bench.workload;

import com.dellwyn.skyline.api.Update;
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

    /** The next update of {@link #source} that is not withheld. */
    private @Nullable Update nextUpdate;

    private double nextUpdateSeconds;
    private double nextReplaySeconds = Double.POSITIVE_INFINITY;
    private double replayIntervalSeconds;

    ProviderOutage(UpdateSource source) {
        this.source = source;
    }

    @Override
    public double getNextSeconds() {
        while (nextUpdate == null && source.getNextSeconds() <= nextReplaySeconds) {
            readSource();
        }
        return nextUpdate == null ? nextReplaySeconds : Math.min(nextUpdateSeconds, nextReplaySeconds);
    }

    @Override
    public Update createNextUpdate() {
        Update update;
        if (getNextSeconds() == nextReplaySeconds) {
            update = backlog.remove();
            nextReplaySeconds =
                    backlog.isEmpty() ? Double.POSITIVE_INFINITY : nextReplaySeconds + replayIntervalSeconds;
        } else {
            update = Objects.requireNonNull(nextUpdate);
            nextUpdate = null;
        }
        return update;
    }

    private void readSource() {
        nextUpdateSeconds = source.getNextSeconds();
        nextUpdate = source.createNextUpdate();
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
