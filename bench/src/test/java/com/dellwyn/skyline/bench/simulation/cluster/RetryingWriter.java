package com.dellwyn.skyline.bench.simulation.cluster;

import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.bench.history.History;
import com.dellwyn.skyline.server.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * A model of the client library's writer, whose updates have an end-to-end delay. It sends on a schedule to the gateway
 * of its client's watch stream, and repeats an update when an attempt fails or the client leaves that gateway.
 */
final class RetryingWriter {
    private static final Duration MAX_UPDATE_INTERVAL = Duration.ofMillis(200);
    private static final Duration MAX_RETRY_DELAY = Duration.ofMillis(40);
    private static final int NO_GATEWAY_ID = 0;

    private static final class PendingUpdate {
        final Update update;
        final long scheduledNs;
        int attemptGatewayId = NO_GATEWAY_ID;

        PendingUpdate(Update update, long scheduledNs) {
            this.update = update;
            this.scheduledNs = scheduledNs;
        }
    }

    private final ClusterRun run;
    private final Simulation simulation;
    private final WatchClient client;
    private final List<PendingUpdate> pendingUpdates = new ArrayList<>();
    private boolean isStopped;

    RetryingWriter(ClusterRun run, WatchClient client) {
        this.run = run;
        this.client = client;
        simulation = run.clients.simulation;
        simulation.repeat(MAX_UPDATE_INTERVAL, this::scheduleUpdate);
        simulation.repeat(MAX_RETRY_DELAY, () -> pendingUpdates.forEach(this::sendIfDue));
    }

    /** Schedules no further update. The pending ones are still repeated. */
    void stop() {
        isStopped = true;
    }

    boolean hasPendingUpdates() {
        return !pendingUpdates.isEmpty();
    }

    private void scheduleUpdate() {
        if (!isStopped) {
            pendingUpdates.add(new PendingUpdate(run.clients.generator.drawUpdate(), simulation.getTimeNs()));
            sendIfDue(pendingUpdates.getLast());
        }
    }

    private void sendIfDue(PendingUpdate pending) {
        int gatewayId = client.getGatewayId();
        if (pending.attemptGatewayId == gatewayId) {
            return;
        }
        pending.attemptGatewayId = gatewayId;
        run.requests.writeUpdates(gatewayId, List.of(pending.update), write -> {
            if (write.isAcknowledged() && pendingUpdates.remove(pending)) {
                run.clients.history.scheduledWrites.add(new History.ScheduledWrite(pending.scheduledNs, write));
            } else if (pending.attemptGatewayId == gatewayId) {
                pending.attemptGatewayId = NO_GATEWAY_ID;
            }
        });
    }
}
