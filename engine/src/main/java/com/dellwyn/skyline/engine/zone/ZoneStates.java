package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.certificate.Certificate;
import com.dellwyn.skyline.engine.certificate.CertifiedFleet;

/**
 * The states of a zone's trucks and queries between batches, with their invariants and legal transitions. {@link StateAudit} checks the
 * invariants.
 *
 * <p>A query has been <em>told</em> a value for each tracked truck. That value is <em>derived</em> from a sufficient certificate, or
 * <em>stored</em> in {@link Query#storedValues}, or stored by the dense evaluator: always in exactly one of these ways.
 *
 * <p><b>The invariant of every transition:</b> the old state hands over each value that it has told, also where the new state prunes the
 * truck. It cannot leave that to the new certificate, because each state learns of different changes: a partial certificate ignores a new
 * witness, of which only a watch or the kept products know.
 */
public final class ZoneStates {
    /** How a zone evaluates a truck. */
    public enum TruckState {
        /** No candidate: it was removed, or its partition has a witness or filters against it. No query has a value. */
        ABSENT,
        /** Its listed witnesses cover the zone. No query has a value. */
        CLOSED,
        /** Its certificate lists every rival that can matter. Values are derived. */
        COMPLETE,
        /** The list of its partial certificate keeps it below each query's cutoff. No query has a value. */
        PARTIAL,
        /** The same, except at the queries that have a {@link Watch}. Values are stored, and each has a watch. */
        WATCHED,
        /**
         * It has a partial certificate and {@link TruckProducts} instead of watches. Values are stored, and each is that of a complete lane.
         * A lane that may miss arrivals has the value 0.
         */
        KEPT,
        /** Its cloud has several parts, each with a certificate. Values are stored, and each partial part with a share has a watch. */
        SPLIT,
        /** The dense evaluator stores its values. Its certificates are empty. */
        DENSE,
        /** Its group of equal trucks is closed or complete. */
        GROUPED_DERIVED,
        /** Its group is partial, watched or split. A group is never kept or dense. */
        GROUPED_STORED;

        /**
         * Returns whether batches that leave the truck as it is can lead to {@code next}. A change of the truck itself can lead from any state
         * to any other.
         */
        public boolean mayBecomeUnchanged(TruckState next) {
            // An equal truck can arrive at any time, and a group stays one down to its last truck.
            return switch (this) {
                case ABSENT -> next == ABSENT;
                case CLOSED, COMPLETE, PARTIAL, WATCHED, KEPT -> next != ABSENT && next != SPLIT;
                case SPLIT -> next == SPLIT || next == DENSE || next.isGrouped();
                case DENSE -> next == DENSE || next.isGrouped();
                case GROUPED_DERIVED, GROUPED_STORED -> next.isGrouped();
            };
        }

        private boolean isGrouped() {
            return this == GROUPED_DERIVED || this == GROUPED_STORED;
        }
    }

    /**
     * How a zone evaluates a query. In each open state it may also have a window, whose {@link AnswerPrefix} holds every member up to its
     * bound. No transition adds or removes a window.
     */
    public enum QueryState {
        /** It has no values, watches or group. */
        CLOSED,
        /** No other query has its pickup and radius. */
        SINGLE,
        /**
         * Its {@link QueryGroup} has other queries, with which it shares each lane. The cutoff of a lane is at most the lowest of theirs,
         * unless the truck has a listed witness there. When that cutoff changes, a value below it is computed again.
         */
        SHARED,
        /** A nearby zone keeps its {@link QueryFrontier}, which has exactly the selected trucks without a witness. */
        PRIVATE;

        /** Returns whether openings, moves, resumptions and closings in one zone can lead to {@code next}. */
        public boolean mayBecome(QueryState next) {
            return this == CLOSED || next == CLOSED || (this == PRIVATE) == (next == PRIVATE);
        }
    }

    private ZoneStates() {}

    public static QueryState classifyQuery(Query query, AnswerEvaluator evaluator) {
        if (evaluator instanceof FrontierEvaluator frontiers) {
            return frontiers.isOpen(query) ? QueryState.PRIVATE : QueryState.CLOSED;
        }
        return query.group == null
                ? QueryState.CLOSED
                : query.group.queries.size() > 1 ? QueryState.SHARED : QueryState.SINGLE;
    }

    static TruckState classifyTruck(
            int slot, CertifiedFleet fleet, TruckOwners owners, PartTable parts, StoredAnswers stored) {
        int owner = owners.getOwner(slot);
        int part = parts.getFirstPart(owner);
        if (part == PartTable.NONE) {
            return TruckState.ABSENT;
        } else if (TruckOwners.isGroup(owner)) {
            return fleet.isSufficient(part) ? TruckState.GROUPED_DERIVED : TruckState.GROUPED_STORED;
        } else if (fleet.isDelegated(part)) {
            return TruckState.DENSE;
        } else if (fleet.getTrucks().isPart(part)) {
            return TruckState.SPLIT;
        } else if (stored.isKept(part)) {
            return TruckState.KEPT;
        } else if (!fleet.isSufficient(part)) {
            return fleet.isWatching(part) ? TruckState.WATCHED : TruckState.PARTIAL;
        }
        Certificate certificate = new Certificate();
        fleet.getCertificates().view(part, certificate);
        return certificate.isClosed() ? TruckState.CLOSED : TruckState.COMPLETE;
    }
}
