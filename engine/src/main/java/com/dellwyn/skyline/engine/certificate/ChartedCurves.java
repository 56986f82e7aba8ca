package com.dellwyn.skyline.engine.certificate;

import static com.dellwyn.skyline.engine.certificate.BoxBlocks.HALF_U;
import static com.dellwyn.skyline.engine.certificate.BoxBlocks.HALF_V;
import static com.dellwyn.skyline.engine.certificate.BoxBlocks.U;
import static com.dellwyn.skyline.engine.certificate.BoxBlocks.V;
import static com.dellwyn.skyline.engine.certificate.TileBlock.FLOAT_COUNT;
import static com.dellwyn.skyline.engine.certificate.TileBlock.WIDTH;
import static com.dellwyn.skyline.engine.geometry.Species.FLOATS;
import static com.dellwyn.skyline.engine.geometry.Species.maskLanes;

import com.dellwyn.skyline.engine.geometry.Chart;
import com.dellwyn.skyline.engine.geometry.Direction;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;

/**
 * The {@link Curve}s of one certificate on a {@link Chart}, which it tests against {@link BoxBlocks}. Verdicts have the format of
 * {@link TileBlock}. Mutable and reused.
 *
 * <p>The coordinates x, y and z of a chart's point in the truck's frame are linear in u and v. So the <em>side</em> of a curve,
 * {@code a * x + b * y - z}, is a line in the chart. The rival is a witness where the side exceeds its margin times the
 * <em>sine</em>, which is the length of (x, y), and harmless where the side is below the negation of that.
 */
public final class ChartedCurves {
    /** The columns of the lines: the slopes of the side along u and v, the side at the origin, and the margin. */
    private static final int COLUMN_COUNT = 4;

    /** What a test of one tile against a vector of rivals costs, in tests of one rival against a vector of tiles. */
    private static final int TILE_TEST_COST = 2;

    // Each coordinate in the truck's frame: its slopes along u and v, and its value at the origin.
    float xu;
    float xv;
    float x0;
    float yu;
    float yv;
    float y0;
    private float zu;
    private float zv;
    private float z0;

    /** The tangent of the reach, and a summand that is infinite if the reach is unbounded. */
    private float reach;

    private float reachBias;

    /** The columns of the lines, {@code stride} apart. */
    private float[] lines = new float[COLUMN_COUNT * WIDTH];

    private int stride = WIDTH;

    /** By row and lane, an upper bound of the sine in a measured tile. */
    private float[] sines = new float[WIDTH];

    /** Charts the curves of {@code certificate}. */
    public void load(Certificate certificate, Chart chart) {
        Frame frame = certificate.frame;
        Direction u = chart.uAxis();
        Direction v = chart.vAxis();
        double dx = chart.origin().x() - frame.centreX;
        double dy = chart.origin().y() - frame.centreY;
        double dz = chart.origin().z() - frame.centreZ;
        xu = (float) frame.projectOnFirstAxis(u.x(), u.y(), u.z());
        xv = (float) frame.projectOnFirstAxis(v.x(), v.y(), v.z());
        x0 = (float) frame.projectOnFirstAxis(dx, dy, dz);
        yu = (float) frame.projectOnSecondAxis(u.x(), u.y(), u.z());
        yv = (float) frame.projectOnSecondAxis(v.x(), v.y(), v.z());
        y0 = (float) frame.projectOnSecondAxis(dx, dy, dz);
        zu = (float) (frame.centreX * u.x() + frame.centreY * u.y() + frame.centreZ * u.z());
        zv = (float) (frame.centreX * v.x() + frame.centreY * v.y() + frame.centreZ * v.z());
        z0 = (float) (1 - (dx * dx + dy * dy + dz * dz) / 2);
        reach = certificate.getReach();
        reachBias = reach < Sectors.UNBOUNDED ? 0 : Float.POSITIVE_INFINITY;
        if (certificate.getRivalCount() > stride) {
            stride = 2 * WIDTH * Math.ceilDiv(certificate.getRivalCount(), WIDTH);
            lines = new float[COLUMN_COUNT * stride];
        }
        certificate.chartCurves(this);
    }

    /** Charts {@code count} curves, whose columns a, b and margin start at {@code offset} and lie {@code curveStride} apart. */
    void chartCurves(float[] curves, int offset, int curveStride, int count) {
        for (int first = 0; first < count; first += FLOATS.length()) {
            FloatVector a = FloatVector.fromArray(FLOATS, curves, offset + first);
            FloatVector b = FloatVector.fromArray(FLOATS, curves, offset + curveStride + first);
            a.mul(xu).add(b.mul(yu)).sub(zu).intoArray(lines, first);
            a.mul(xv).add(b.mul(yv)).sub(zv).intoArray(lines, stride + first);
            a.mul(x0).add(b.mul(y0)).sub(z0).intoArray(lines, 2 * stride + first);
            FloatVector.fromArray(FLOATS, curves, offset + 2 * curveStride + first)
                    .intoArray(lines, 3 * stride + first);
        }
    }

    /** Sets {@code line} to {@code a * x + b * y - c * z}. */
    void chartLine(float a, float b, float c, RivalChange.Line line) {
        line.set(a * xu + b * yu - c * zu, a * xv + b * yv - c * zv, a * x0 + b * y0 - c * z0);
    }

    /** Makes the rows below {@code rowCount} available. A <em>row</em> holds what {@link #measureBlock} has found for one block. */
    public void reserveRows(int rowCount) {
        if (sines.length < WIDTH * rowCount) {
            sines = new float[2 * WIDTH * rowCount];
        }
    }

    /** Measures {@code block} into {@code row}, and returns the tiles that may have a pickup within the truck's reach. */
    public int measureBlock(float[] boxes, int block, int row) {
        int offset = block * FLOAT_COUNT;
        long mask = 0;
        for (int lane = 0; lane < WIDTH; lane += FLOATS.length()) {
            FloatVector u = FloatVector.fromArray(FLOATS, boxes, offset + U + lane);
            FloatVector v = FloatVector.fromArray(FLOATS, boxes, offset + V + lane);
            FloatVector radius = FloatVector.fromArray(FLOATS, boxes, offset + HALF_U + lane)
                    .add(FloatVector.fromArray(FLOATS, boxes, offset + HALF_V + lane));
            FloatVector x = u.mul(xu).add(v.mul(xv).add(x0));
            FloatVector y = u.mul(yu).add(v.mul(yv).add(y0));
            FloatVector maxZ = u.mul(zu).add(v.mul(zv).add(radius.add(z0)));
            FloatVector squaredSine = x.mul(x).add(y.mul(y));
            // The compiler would repeat a square root that is used twice.
            FloatVector limit = maxZ.mul(reach).add(radius.add(reachBias));
            mask |= squaredSine.lt(limit.mul(limit.abs())).toLong() << lane;
            squaredSine.sqrt().add(radius).intoArray(sines, row * WIDTH + lane);
        }
        return (int) mask;
    }

    /** Returns the verdicts of the first {@code count} rivals for a measured block. Those of {@code lanes} are valid. */
    public int classifyTiles(float[] boxes, int block, int row, int count, int lanes) {
        return TILE_TEST_COST * Integer.bitCount(lanes) * Math.ceilDiv(count, FLOATS.length())
                        <= count * (WIDTH / FLOATS.length())
                ? decideByTile(boxes, block * FLOAT_COUNT, row, count, lanes)
                : decideByRival(boxes, block * FLOAT_COUNT, row, count);
    }

    /**
     * Returns, as bits from {@code first} on, the rivals of one vector that may dominate a fix in the tile {@code lane} of a block that is
     * measured in row 0. The bits beyond the list are undefined.
     */
    public int matchUncertain(float[] boxes, int lane, int first) {
        FloatVector slopeU = FloatVector.fromArray(FLOATS, lines, first);
        FloatVector slopeV = FloatVector.fromArray(FLOATS, lines, stride + first);
        FloatVector side = slopeU.mul(boxes[lane + U])
                .add(slopeV.mul(boxes[lane + V]).add(FloatVector.fromArray(FLOATS, lines, 2 * stride + first)));
        FloatVector tolerance = slopeU.abs()
                .mul(boxes[lane + HALF_U])
                .add(slopeV.abs()
                        .mul(boxes[lane + HALF_V])
                        .add(FloatVector.fromArray(FLOATS, lines, 3 * stride + first)
                                .abs()
                                .mul(sines[lane])));
        return ~(int) side.lt(tolerance.neg()).toLong();
    }

    /** The rivals fill the vectors. */
    private int decideByTile(float[] boxes, int offset, int row, int count, int lanes) {
        int pruned = 0;
        int uncertain = 0;
        for (int first = 0; first < count; first += FLOATS.length()) {
            FloatVector slopeU = FloatVector.fromArray(FLOATS, lines, first);
            FloatVector slopeV = FloatVector.fromArray(FLOATS, lines, stride + first);
            FloatVector base = FloatVector.fromArray(FLOATS, lines, 2 * stride + first);
            FloatVector signedMargin = FloatVector.fromArray(FLOATS, lines, 3 * stride + first);
            FloatVector steepnessU = slopeU.abs();
            FloatVector steepnessV = slopeV.abs();
            FloatVector margin = signedMargin.abs();
            int valid = (int) maskLanes(count - first);
            int whole = valid & ~(int) signedMargin.lt(0).toLong();
            for (int tiles = lanes & ~pruned; tiles != 0; tiles &= tiles - 1) {
                int lane = Integer.numberOfTrailingZeros(tiles) & (WIDTH - 1);
                int box = offset + lane;
                FloatVector side = slopeU.mul(boxes[box + U])
                        .add(slopeV.mul(boxes[box + V]).add(base));
                FloatVector tolerance = steepnessU
                        .mul(boxes[box + HALF_U])
                        .add(steepnessV.mul(boxes[box + HALF_V]).add(margin.mul(sines[row * WIDTH + lane])));
                pruned |= -((int) tolerance.lt(side).toLong() & whole) >>> 31 << lane;
                uncertain |= -(~(int) side.lt(tolerance.neg()).toLong() & valid) >>> 31 << lane;
            }
        }
        return pruned | ~uncertain << WIDTH;
    }

    /** The tiles fill the vectors, and sign bits collect the verdicts. */
    private int decideByRival(float[] boxes, int offset, int row, int count) {
        long mask = 0;
        for (int lane = 0; lane < WIDTH; lane += FLOATS.length()) {
            FloatVector u = FloatVector.fromArray(FLOATS, boxes, offset + U + lane);
            FloatVector v = FloatVector.fromArray(FLOATS, boxes, offset + V + lane);
            FloatVector halfU = FloatVector.fromArray(FLOATS, boxes, offset + HALF_U + lane);
            FloatVector halfV = FloatVector.fromArray(FLOATS, boxes, offset + HALF_V + lane);
            FloatVector sine = FloatVector.fromArray(FLOATS, sines, row * WIDTH + lane);
            IntVector anyWitness = FloatVector.zero(FLOATS).reinterpretAsInts();
            IntVector allHarmless = FloatVector.broadcast(FLOATS, -1f).reinterpretAsInts();
            for (int rival = 0; rival < count; rival++) {
                float slopeU = lines[rival];
                float slopeV = lines[stride + rival];
                float margin = lines[3 * stride + rival];
                FloatVector side = u.mul(slopeU).add(v.mul(slopeV).add(lines[2 * stride + rival]));
                FloatVector tolerance = halfU.mul(Math.abs(slopeU))
                        .add(halfV.mul(Math.abs(slopeV)).add(sine.mul(Math.abs(margin))));
                anyWitness =
                        anyWitness.or(tolerance.sub(side).reinterpretAsInts().and(~Float.floatToRawIntBits(margin)));
                allHarmless = allHarmless.and(tolerance.add(side).reinterpretAsInts());
            }
            mask |= anyWitness.lt(0).toLong() << lane;
            mask |= allHarmless.lt(0).toLong() << (WIDTH + lane);
        }
        return (int) mask;
    }
}
