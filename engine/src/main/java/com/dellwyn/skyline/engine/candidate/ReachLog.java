package com.dellwyn.skyline.engine.candidate;

import com.dellwyn.skyline.engine.certificate.Certificate;
import com.dellwyn.skyline.engine.certificate.CertifiedFleet;
import com.dellwyn.skyline.engine.certificate.Events;
import com.dellwyn.skyline.engine.geometry.Ball;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Collects one worker's share of the certificates that a batch replaces, so that the streams are told on one thread. */
final class ReachLog implements CertifiedFleet.Listener {
    final IntArrayList slots = new IntArrayList();

    /** By position in {@code slots}, a ball around the pickups that the truck reached before or reaches now. */
    final List<Ball> extents = new ArrayList<>();

    @Override
    public void onReplaced(int slot, @Nullable Certificate before, @Nullable Certificate after) {
        if (before != null || after != null) {
            slots.add(slot);
            extents.add(encloseReaches(before, after));
        }
    }

    @Override
    public void onRivalsChanged(int slot, Certificate before, Certificate after, Events events) {
        if (events.isRebuilt() && !(before.isClosed() && after.isClosed())) {
            onReplaced(slot, before, after);
        }
    }

    void clear() {
        slots.clear();
        extents.clear();
    }

    static Ball encloseReaches(@Nullable Certificate before, @Nullable Certificate after) {
        Ball first = Objects.requireNonNull(before != null ? before : after).encloseReach();
        Ball last = after != null ? after.encloseReach() : first;
        return last.withRadius(Math.max(last.radius(), first.radius() + last.computeChord(first)) + Ball.MARGIN);
    }
}
