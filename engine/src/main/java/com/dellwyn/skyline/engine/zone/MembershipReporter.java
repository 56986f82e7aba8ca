package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.certificate.Certificate;
import com.dellwyn.skyline.engine.certificate.CertificateStore;
import com.dellwyn.skyline.engine.certificate.ChartedCurves;
import com.dellwyn.skyline.engine.zone.TruckOwners.Cohort;
import java.util.BitSet;

/** Logs the changes of answers that no certificate shows: trucks that leave or join a group, and new records. Each worker has one. */
final class MembershipReporter {
    enum Reason {
        /** Must be reported before the parts change. */
        DEPARTURE,
        ARRIVAL,
        /** Concerns only the queries with details. */
        NEW_RECORD
    }

    private final CertificateStore certificates;
    private final PartTable parts;
    private final BatchObserver observer;
    private final Certificate view = new Certificate();
    private final ChartedCurves scratch = new ChartedCurves();
    private final BitSet reachedQueries = new BitSet();

    MembershipReporter(CertificateStore certificates, PartTable parts, BatchObserver observer) {
        this.certificates = certificates;
        this.parts = parts;
        this.observer = observer;
    }

    /** Logs a change of {@code cohort} for each answer that holds its owner. */
    void reportCohort(Cohort cohort, Reason reason, TileTree tree) {
        certificates.view(parts.getFirstPart(cohort.owner()), view);
        if (!view.isSufficient()) {
            reportStored(cohort, reason, tree);
        } else if (reason == Reason.DEPARTURE) {
            observer.tracker.reportDeparture(cohort, view);
        } else {
            observer.tracker.reportMemberships(cohort, view, reason == Reason.NEW_RECORD);
        }
        view.releaseView();
    }

    private void reportStored(Cohort cohort, Reason reason, TileTree tree) {
        for (int part = parts.getFirstPart(cohort.owner()); part != PartTable.NONE; part = parts.getNextPart(part)) {
            certificates.view(part, view);
            if (!view.isClosed()) {
                tree.markReachedQueries(view, scratch, reason == Reason.NEW_RECORD, reachedQueries);
            }
        }
        for (int index = reachedQueries.nextSetBit(0); index >= 0; index = reachedQueries.nextSetBit(index + 1)) {
            Query query = tree.queries[index];
            double value =
                    reason != Reason.NEW_RECORD || query.includesDetails ? query.storedValues.get(cohort.owner()) : 0;
            if (value > 0) {
                boolean isRemoval = reason == Reason.DEPARTURE;
                observer.changes.addChange(query, cohort.trucks(), isRemoval ? value : 0, isRemoval ? 0 : value);
            }
        }
        reachedQueries.clear();
    }
}
