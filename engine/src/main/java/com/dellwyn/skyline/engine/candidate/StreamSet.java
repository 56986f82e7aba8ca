package com.dellwyn.skyline.engine.candidate;

import com.dellwyn.skyline.engine.geometry.Area;
import com.dellwyn.skyline.engine.geometry.Ball;
import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/** The streams of one pruner, with a ball around each zone in one array, so that a truck touches only those near it. */
final class StreamSet {
    private static final int BALL_SIZE = 4;

    private final List<CandidateStream> streams = new ArrayList<>();
    private final FloatArrayList balls = new FloatArrayList();

    CandidateStream getStream(int index) {
        return streams.get(index);
    }

    void addStream(CandidateStream stream) {
        streams.add(stream);
        balls.add((float) stream.area.getCentre().x());
        balls.add((float) stream.area.getCentre().y());
        balls.add((float) stream.area.getCentre().z());
        balls.add((float) stream.area.getRadius() + Ball.MARGIN);
    }

    void removeStream(CandidateStream stream) {
        int index = streams.indexOf(stream);
        if (index >= 0) {
            streams.remove(index);
            balls.removeElements(index * BALL_SIZE, (index + 1) * BALL_SIZE);
        }
    }

    /** Sets {@code indices} to the streams whose zones may meet {@code reach}, or come near its centre's antipode. */
    void selectStreams(Ball reach, IntArrayList indices) {
        float antipodeChord = (float) Area.ANTIPODE_CHORD + reach.radius();
        indices.clear();
        float[] elements = balls.elements();
        for (int offset = 0; offset < balls.size(); offset += BALL_SIZE) {
            float chord = reach.computeChord(elements[offset], elements[offset + 1], elements[offset + 2]);
            float radius = elements[offset + 3];
            if (chord <= radius + reach.radius()
                    || chord * chord + (radius + antipodeChord) * (radius + antipodeChord) >= 3.999f) {
                indices.add(offset / BALL_SIZE);
            }
        }
    }
}
