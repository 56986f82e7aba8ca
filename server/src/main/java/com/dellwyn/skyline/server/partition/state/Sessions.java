package com.dellwyn.skyline.server.partition.state;

import com.dellwyn.skyline.server.proto.partition.BatchResult;
import com.dellwyn.skyline.server.proto.partition.Session;
import com.dellwyn.skyline.server.proto.partition.SnapshotHeader;
import com.dellwyn.skyline.server.proto.partition.UpdateBatch;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** The results of the batches that gateways may still resend, so that a resent batch is not executed again. */
final class Sessions {
    /** Far above the few seconds for which a gateway resends a batch. */
    private static final long IDLE_TIMEOUT_MS = Duration.ofHours(1).toMillis();

    private final Map<Long, Session> sessions = new TreeMap<>();

    /** Returns the recorded result of {@code batch}, or else records and returns that of {@code execution}. */
    BatchResult executeOnce(UpdateBatch batch, long ageMs, Supplier<BatchResult> execution) {
        Session session = sessions.get(batch.getSessionId());
        if (session == null) {
            sessions.values().removeIf(other -> ageMs - other.getLastUseAgeMs() > IDLE_TIMEOUT_MS);
            session = Session.getDefaultInstance();
        }
        if (batch.getNumber() < session.getFirstPendingNumber()) {
            return BatchResult.getDefaultInstance();
        }
        Session.Builder next = Session.newBuilder()
                .setSessionId(batch.getSessionId())
                .setFirstPendingNumber(Math.max(session.getFirstPendingNumber(), batch.getFirstPendingNumber()))
                .setLastUseAgeMs(ageMs);
        for (BatchResult result : session.getResultsList()) {
            if (result.getNumber() == batch.getNumber()) {
                return result;
            }
            if (result.getNumber() >= next.getFirstPendingNumber()) {
                next.addResults(result);
            }
        }
        BatchResult result = execution.get();
        sessions.put(batch.getSessionId(), next.addResults(result).build());
        return result;
    }

    void saveTo(SnapshotHeader.Builder header) {
        header.addAllSessions(sessions.values());
    }

    void restoreFrom(SnapshotHeader header) {
        header.getSessionsList().forEach(session -> sessions.put(session.getSessionId(), session));
    }
}
