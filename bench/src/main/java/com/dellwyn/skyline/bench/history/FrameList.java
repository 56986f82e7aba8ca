package com.dellwyn.skyline.bench.history;

import com.dellwyn.skyline.bench.history.History.Frame;
import com.dellwyn.skyline.bench.history.History.Staleness;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.RandomAccess;

/** An append-only list of one query's frames, in columns of 16 bytes per frame. Not thread-safe. */
public final class FrameList extends AbstractList<Frame> implements RandomAccess {
    /** The fields that rarely change. Consecutive frames share one object. */
    private record Header(long requestedNs, int revision, Staleness staleness) {}

    private final List<Header> headers = new ArrayList<>();
    private final LongArrayList receivedTimesNs = new LongArrayList();
    private final List<long[]> cuts = new ArrayList<>();

    @Override
    public boolean add(Frame frame) {
        var header = new Header(frame.requestedNs(), frame.revision(), frame.staleness());
        headers.add(!headers.isEmpty() && headers.getLast().equals(header) ? headers.getLast() : header);
        receivedTimesNs.add(frame.receivedNs());
        return cuts.add(frame.cut());
    }

    @Override
    public Frame get(int index) {
        Header header = headers.get(index);
        return new Frame(
                header.requestedNs(),
                receivedTimesNs.getLong(index),
                header.revision(),
                cuts.get(index),
                header.staleness());
    }

    @Override
    public int size() {
        return cuts.size();
    }
}
