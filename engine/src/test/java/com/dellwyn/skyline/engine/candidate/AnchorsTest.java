package com.dellwyn.skyline.engine.candidate;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.geometry.Direction;
import com.dellwyn.skyline.engine.geometry.Point;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** The simulation rarely turns an anchor that misses its cloud into a wrong answer, so this tests the invariant itself. */
class AnchorsTest {
    private static final int TRUCK_COUNT = 2_000;
    private static final int MOVE_COUNT = 100;

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void anchorContainsEveryFixAfterEachMove() {
        int keptCount = 0;
        for (int truck = 0; truck < TRUCK_COUNT; truck++) {
            double lat = random.nextDouble(-90, 90);
            double lon = random.nextDouble(-180, 180);
            double cloudDegrees = Math.pow(10, random.nextDouble(-6, 0));
            Ball anchor = Ball.enclose(drawFix(lat, lon, 0));
            for (int move = 0; move < MOVE_COUNT; move++) {
                double stepDegrees = Math.pow(10, random.nextDouble(-6, random.nextInt(20) == 0 ? 2.3 : -1));
                lat = Math.clamp(lat + stepDegrees * random.nextDouble(-1, 1), -90, 90);
                lon += stepDegrees * random.nextDouble(-1, 1);
                Point[] fixes = {drawFix(lat, lon, cloudDegrees), drawFix(lat, lon, cloudDegrees)};
                Ball cloud = Ball.enclose(fixes);
                if (Anchors.isSuitable(anchor, cloud)) {
                    keptCount++;
                } else {
                    anchor = Anchors.createAnchor(anchor, cloud);
                }

                // Every comparison adds Ball.MARGIN, of which the rounding of the centre may take one metre.
                assertThat(computeMaxAngle(anchor, fixes))
                        .as("truck %d after move %d", truck, move)
                        .isLessThanOrEqualTo(anchor.radius() + Direction.METRE);
            }
        }
        assertThat(keptCount).isGreaterThan(TRUCK_COUNT * MOVE_COUNT / 3);
    }

    private Point drawFix(double lat, double lon, double degrees) {
        return Point.fromE7((int) (1e7 * Math.clamp(lat + degrees * random.nextDouble(-1, 1), -90, 90)), (int)
                (1e7 * Math.IEEEremainder(lon + degrees * random.nextDouble(-1, 1), 360)));
    }

    private static double computeMaxAngle(Ball anchor, Point[] fixes) {
        Direction centre = Direction.normalize(anchor.x(), anchor.y(), anchor.z());
        return Arrays.stream(fixes)
                .map(fix -> Direction.normalize(fix.x(), fix.y(), fix.z()))
                .mapToDouble(fix -> 2 * Math.asin(centre.computeChord(fix.x(), fix.y(), fix.z()) / 2))
                .max()
                .orElseThrow();
    }
}
