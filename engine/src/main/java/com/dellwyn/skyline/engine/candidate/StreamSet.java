package com.dellwyn.skyline.engine.candidate;

import static com.dellwyn.skyline.engine.geometry.Species.FLOATS;

import com.dellwyn.skyline.engine.geometry.Area;
import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.geometry.Direction;
import com.dellwyn.skyline.engine.geometry.Plane;
import java.util.Arrays;
import java.util.Objects;
import jdk.incubator.vector.FloatVector;
import org.jspecify.annotations.Nullable;

/**
 * The streams of one pruner by index, with the geometry of their zones in columns. A <em>mask</em> has one bit for each index, in
 * {@link #getWordCount} words. Reads may be concurrent.
 */
final class StreamSet {
    /** The x, y and z of each edge's inward normal come first, then those of the centre, then the radius. */
    private static final int CENTRE_COLUMN = 3 * Area.CORNER_COUNT;

    private static final int RADIUS_COLUMN = CENTRE_COLUMN + 3;
    private static final int COLUMN_COUNT = RADIUS_COLUMN + 1;

    private @Nullable CandidateStream[] streams = new CandidateStream[Long.SIZE];

    /** The columns of each word's 64 streams are contiguous. */
    private float[] columns = new float[COLUMN_COUNT * Long.SIZE];

    private long[] mask = new long[1];
    private int indexLimit;

    int getWordCount() {
        return mask.length;
    }

    /** Returns the mask of all streams, which the caller must not modify. */
    long[] getMask() {
        return mask;
    }

    CandidateStream getStream(int index) {
        return Objects.requireNonNull(streams[index]);
    }

    /** Gives {@code stream} the lowest free index. */
    void addStream(CandidateStream stream) {
        int index = Arrays.asList(streams).indexOf(null);
        if (index < 0) {
            index = streams.length;
            streams = Arrays.copyOf(streams, index + Long.SIZE);
            columns = Arrays.copyOf(columns, COLUMN_COUNT * streams.length);
            mask = Arrays.copyOf(mask, mask.length + 1);
        }
        streams[index] = stream;
        stream.index = index;
        mask[index / Long.SIZE] |= 1L << index;
        indexLimit = Math.max(indexLimit, index + 1);
        for (int edge = 0; edge < Area.CORNER_COUNT; edge++) {
            setDirection(index, 3 * edge, stream.area.getInwardNormal(edge));
        }
        setDirection(index, CENTRE_COLUMN, stream.area.getCentre());
        columns[locateValue(index, RADIUS_COLUMN)] = (float) stream.area.getRadius();
    }

    void removeStream(CandidateStream stream) {
        streams[stream.index] = null;
        mask[stream.index / Long.SIZE] &= ~(1L << stream.index);
    }

    /**
     * Writes by index the <em>gap</em> of each zone: a lower bound of its angle from the centre of {@code ball}. If the zone may
     * contain that centre, the gap is the negated distance to its border. {@code gaps} needs 64 elements per word.
     */
    void measureGaps(Ball ball, float[] gaps) {
        for (int index = 0; index < indexLimit; index += FLOATS.length()) {
            int offset = locateValue(index, CENTRE_COLUMN);
            FloatVector dx = FloatVector.fromArray(FLOATS, columns, offset).sub(ball.x());
            FloatVector dy =
                    FloatVector.fromArray(FLOATS, columns, offset + Long.SIZE).sub(ball.y());
            FloatVector dz = FloatVector.fromArray(FLOATS, columns, offset + 2 * Long.SIZE)
                    .sub(ball.z());
            FloatVector gap = dx.mul(dx)
                    .add(dy.mul(dy))
                    .add(dz.mul(dz))
                    .sqrt()
                    .sub(FloatVector.fromArray(FLOATS, columns, offset + 3 * Long.SIZE));
            for (int edge = 0; edge < Area.CORNER_COUNT; edge++) {
                offset = locateValue(index, 3 * edge);
                FloatVector height = FloatVector.fromArray(FLOATS, columns, offset)
                        .mul(-ball.x())
                        .sub(FloatVector.fromArray(FLOATS, columns, offset + Long.SIZE)
                                .mul(ball.y()))
                        .sub(FloatVector.fromArray(FLOATS, columns, offset + 2 * Long.SIZE)
                                .mul(ball.z()));
                gap = gap.blend(height, gap.lt(height));
            }
            gap.sub(Ball.MARGIN).intoArray(gaps, index);
        }
    }

    /**
     * Writes the edges of one zone as {@link SectorFloors#computeAreaNearness} takes them, for the sectors around the
     * normal of {@code plane}, and returns their number.
     */
    int projectEdges(int index, Plane plane, float[] edges) {
        int length = 0;
        for (int edge = 0; edge < Area.CORNER_COUNT; edge++) {
            int offset = locateValue(index, 3 * edge);
            double x = columns[offset];
            double y = columns[offset + Long.SIZE];
            double z = columns[offset + 2 * Long.SIZE];
            float height = (float) (plane.normal().x() * x
                    + plane.normal().y() * y
                    + plane.normal().z() * z);
            // An edge through the centre has no finite nearness. Omitting it only enlarges the zone.
            if (Math.abs(height) > Direction.METRE) {
                float scale = 1 / Math.abs(height);
                edges[length++] = scale * plane.projectOnU(x, y, z);
                edges[length++] = scale * plane.projectOnV(x, y, z);
                edges[length++] = Math.copySign(1, height);
            }
        }
        return length / 3;
    }

    private void setDirection(int index, int column, Direction direction) {
        columns[locateValue(index, column)] = (float) direction.x();
        columns[locateValue(index, column + 1)] = (float) direction.y();
        columns[locateValue(index, column + 2)] = (float) direction.z();
    }

    private static int locateValue(int index, int column) {
        return (index >>> 6) * COLUMN_COUNT * Long.SIZE + column * Long.SIZE + (index & (Long.SIZE - 1));
    }
}
