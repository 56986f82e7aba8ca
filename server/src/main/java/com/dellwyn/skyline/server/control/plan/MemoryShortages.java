package com.dellwyn.skyline.server.control.plan;

import com.dellwyn.skyline.server.proto.NodeReport;
import com.dellwyn.skyline.server.proto.ZoneLoad;

/** Remembers which coordinators have lacked memory for a zone. See journal/bugs/zones-without-memory-stay.md. */
final class MemoryShortages {
    /** A node that restarts may have a larger heap, so its history ends with its process. */
    private record ShortageKey(int nodeId, long processId) {}

    private record ReportKey(ShortageKey process) {}

    /** A zone does not report its shortage during another attempt to load. */
    private static final long MAX_REPORT_GAP_MS = 5000;

    /** Long enough for the node to evict its idle zones. */
    private static final long MIN_SHORTAGE_DURATION_MS = 6000;

    private final Observation observation;
    private final PlanHistory history;

    MemoryShortages(Observation observation, PlanHistory history) {
        this.observation = observation;
        this.history = history;
        observation.getLiveReports().forEach(this::recordReport);
    }

    /** Returns whether {@code nodeId} has had a lasting shortage within {@code durationMs}. */
    boolean hasOccurredWithin(int nodeId, long durationMs) {
        return observation
                .findReport(nodeId)
                .filter(report -> history.hasActedWithin(createKey(report), durationMs))
                .isPresent();
    }

    /** Returns whether {@code nodeId} has a lasting shortage now. */
    boolean isOngoing(int nodeId) {
        return hasOccurredWithin(nodeId, MAX_REPORT_GAP_MS);
    }

    private void recordReport(NodeReport report) {
        ShortageKey key = createKey(report);
        boolean lacksMemory = report.getZoneLoadsList().stream().anyMatch(ZoneLoad::getLacksMemory);
        if (lacksMemory) {
            history.recordAction(new ReportKey(key));
        }
        boolean isRecent = history.hasActedWithin(new ReportKey(key), MAX_REPORT_GAP_MS);
        if (history.hasPersisted(key, isRecent, MIN_SHORTAGE_DURATION_MS) && lacksMemory) {
            history.recordAction(key);
        }
    }

    private static ShortageKey createKey(NodeReport report) {
        return new ShortageKey(report.getMember().getNodeId(), report.getProcessId());
    }
}
