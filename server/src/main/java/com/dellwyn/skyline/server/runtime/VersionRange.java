package com.dellwyn.skyline.server.runtime;

/**
 * The cluster versions in which a program can run. One number covers the peer messages and all stored formats, and a cluster
 * uses those of its active version. See docs/dev/versions.md.
 */
public record VersionRange(int min, int max) {
    /** Added by release 0.8.0. A rule or message that 0.7.0 lacks applies only from this version on. */
    public static final int VERSION_8 = 8;

    /** Those of this build. */
    public static final VersionRange BUILD = new VersionRange(7, VERSION_8);

    public boolean contains(int version) {
        return min <= version && version <= max;
    }

    /** Returns the version to run in, given that of the cluster's state. Older data is upgraded at the first start. */
    public int selectActiveVersion(int storedVersion) {
        return Math.max(min, storedVersion);
    }

    @Override
    public String toString() {
        return min == max ? "cluster version " + min : "cluster versions %d to %d".formatted(min, max);
    }
}
