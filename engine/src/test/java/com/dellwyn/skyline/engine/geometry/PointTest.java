package com.dellwyn.skyline.engine.geometry;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class PointTest {
    @Test
    void coordinatesAreThoseOfStrictMath() {
        var random = new SplittableRandom(1);
        for (int count = 0; count < 500_000; count++) {
            assertStrictCoordinates(
                    random.nextInt(-900_000_000, 900_000_001), random.nextInt(-1_800_000_000, 1_800_000_001));
        }
        for (int latE7 = -900_000_000; latE7 <= 900_000_000; latE7 += 150_000_000) {
            for (int lonE7 = -1_800_000_000; lonE7 <= 1_800_000_000; lonE7 += 150_000_000) {
                assertStrictCoordinates(latE7, lonE7);
            }
        }
    }

    private static void assertStrictCoordinates(int latE7, int lonE7) {
        double lat = Math.toRadians(latE7 / 1e7);
        double lon = Math.toRadians(lonE7 / 1e7);
        double parallelRadius = Point.EARTH_RADIUS_CM * StrictMath.cos(lat);
        assertThat(Point.fromE7(latE7, lonE7))
                .isEqualTo(new Point(
                        (int) StrictMath.rint(parallelRadius * StrictMath.cos(lon)),
                        (int) StrictMath.rint(parallelRadius * StrictMath.sin(lon)),
                        (int) StrictMath.rint(Point.EARTH_RADIUS_CM * StrictMath.sin(lat))));
    }
}
