package com.dellwyn.skyline.bench.workload;

import java.util.SplittableRandom;

/** A point in degrees, with a planar approximation for short distances. Headings are radians clockwise from north.
 * The longitude may be outside [-180, 180], so that it is continuous across the antimeridian. */
record Position(double lat, double lon) {
    private static final double METERS_PER_DEGREE = 111_195;

    Position moveBy(double meters, double heading) {
        return moveByOffset(meters * Math.cos(heading), meters * Math.sin(heading));
    }

    Position moveByOffset(double northMeters, double eastMeters) {
        return new Position(lat + northMeters / METERS_PER_DEGREE, lon + eastMeters / getMetersPerLongitudeDegree());
    }

    /** Returns this point for {@code fraction} 0, and {@code other} for 1. */
    Position interpolateTo(Position other, double fraction) {
        return new Position(lat + fraction * (other.lat - lat), lon + fraction * (other.lon - lon));
    }

    /** Like {@link #moveBy}, but exact on the sphere at any distance. */
    Position moveAlongGreatCircle(double meters, double heading) {
        double angle = Math.toRadians(meters / METERS_PER_DEGREE);
        double sinLat = Math.sin(Math.toRadians(lat));
        double cosLat = Math.cos(Math.toRadians(lat));
        double newSinLat = sinLat * Math.cos(angle) + cosLat * Math.sin(angle) * Math.cos(heading);
        double lonChange =
                Math.atan2(Math.sin(heading) * Math.sin(angle) * cosLat, Math.cos(angle) - sinLat * newSinLat);
        return new Position(
                Math.toDegrees(Math.asin(Math.clamp(newSinLat, -1, 1))),
                Math.IEEEremainder(lon + Math.toDegrees(lonChange), 360));
    }

    /** Returns a uniformly distributed point of the disc around this one. */
    Position drawWithin(double radiusMeters, SplittableRandom random) {
        double north;
        double east;
        do {
            north = random.nextDouble(-1, 1);
            east = random.nextDouble(-1, 1);
        } while (north * north + east * east > 1);
        return moveByOffset(north * radiusMeters, east * radiusMeters);
    }

    double getMetersTo(Position other) {
        double north = (other.lat - lat) * METERS_PER_DEGREE;
        double east = (other.lon - lon) * getMetersPerLongitudeDegree();
        return Math.sqrt(north * north + east * east);
    }

    double getHeadingTo(Position other) {
        return Math.atan2((other.lon - lon) * getMetersPerLongitudeDegree(), (other.lat - lat) * METERS_PER_DEGREE);
    }

    double getRoundedLat() {
        return roundDegrees(lat);
    }

    /** Returns the longitude in [-180, 180]. */
    double getRoundedLon() {
        return roundDegrees(Math.abs(lon) <= 180 ? lon : Math.IEEEremainder(lon, 360));
    }

    /** Rounds to the stored unit of 1e-7 degrees. */
    private static double roundDegrees(double degrees) {
        return Math.rint(degrees * 1e7) / 1e7;
    }

    private double getMetersPerLongitudeDegree() {
        return METERS_PER_DEGREE * Math.cos(Math.toRadians(lat));
    }
}
