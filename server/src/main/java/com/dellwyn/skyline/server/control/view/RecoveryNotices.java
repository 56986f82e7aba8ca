package com.dellwyn.skyline.server.control.view;

import com.dellwyn.skyline.server.proto.Generation;
import com.dellwyn.skyline.server.proto.RecoveryNotice;
import java.util.Optional;

/** The latest recovery of this node's cluster that another node has reported. Thread-safe. */
public final class RecoveryNotices {
    private final ViewStore views;
    private volatile RecoveryNotice latest = RecoveryNotice.getDefaultInstance();

    RecoveryNotices(ViewStore views) {
        this.views = views;
    }

    /** Keeps {@code notice} if it has a later generation, or replaces a relayed notice of the same one. */
    public synchronized void recordNotice(RecoveryNotice notice) {
        long number = notice.getGeneration().getNumber();
        long latestNumber = latest.getGeneration().getNumber();
        if (notice.getClusterId().equals(views.getClusterId())
                && (number > latestNumber || (number == latestNumber && latest.getRelayed()))) {
            latest = notice;
        }
    }

    /** Returns the notice of a generation that is later than the view's, if any. */
    public Optional<RecoveryNotice> findLaterNotice() {
        long viewNumber = views.get().getState().getGeneration().getNumber();
        return Optional.of(latest).filter(notice -> notice.getGeneration().getNumber() > viewNumber);
    }

    /** Returns the notice for other nodes, which has the latest generation that this node knows. */
    RecoveryNotice createNotice() {
        Generation generation = views.get().getState().getGeneration();
        return findLaterNotice()
                .map(notice -> notice.toBuilder().setRelayed(true))
                .orElseGet(() -> RecoveryNotice.newBuilder()
                        .setClusterId(views.getClusterId())
                        .setGeneration(generation))
                .build();
    }
}
