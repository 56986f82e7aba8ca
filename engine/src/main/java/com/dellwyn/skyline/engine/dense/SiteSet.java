package com.dellwyn.skyline.engine.dense;

import com.dellwyn.skyline.engine.certificate.SizeLimits;
import com.dellwyn.skyline.engine.geometry.Point;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Divides the dense trucks of a zone into {@link Site}s. */
final class SiteSet {
    /** A truck starts a site if all others are farther than this many radii of its cloud, or of their first. */
    private static final double SITE_RADIUS_IN_RADII = 12;

    private static final double MIN_SITE_RADIUS_CM = 100_000;
    private static final int SAMPLE_SIZE = 64;

    private final List<Site> sites = new ArrayList<>();
    private final SizeLimits sizes;

    SiteSet(SizeLimits sizes) {
        this.sizes = sizes;
    }

    /** Moves {@code truck}, which must then be rebuilt, to the site for {@code cloud}. */
    void assignTruck(DenseTruck truck, Cloud cloud) {
        Site site = sites.stream()
                .min(Comparator.comparingDouble(other -> measureDistance(other, cloud)))
                .orElse(null);
        double radius = Math.max(MIN_SITE_RADIUS_CM, SITE_RADIUS_IN_RADII * cloud.radius);
        if (site == null
                || (sites.size() < sizes.maxSiteCount()
                        && measureDistance(site, cloud) > Math.max(radius, site.radius))) {
            site = new Site(new Point(cloud.centreX, cloud.centreY, cloud.centreZ), radius, sizes.maxTileCount());
            sites.add(site);
        }
        if (!site.equals(truck.site)) {
            removeTruck(truck);
            truck.site = site;
            site.truckCount++;
            site.addedTruckCount++;
        }
    }

    void removeTruck(DenseTruck truck) {
        if (truck.site != null && --truck.site.truckCount == 0) {
            sites.remove(truck.site);
        }
    }

    /** See {@link Site#assignQueries}. */
    void assignQueries(QueryTable queries, IntList newHandles, List<DenseTruck> trucks, CloudCache clouds) {
        for (Site site : sites) {
            site.assignQueries(queries, newHandles, () -> drawSample(site, trucks, clouds));
        }
    }

    /** Must precede the reuse of a handle. */
    void dropRetiredHandles(QueryTable queries) {
        sites.forEach(site -> site.dropRetiredHandles(queries));
    }

    void clear() {
        sites.clear();
    }

    private static FixSample drawSample(Site site, List<DenseTruck> trucks, CloudCache clouds) {
        int[] slots = trucks.stream()
                .filter(truck -> site.equals(truck.site))
                .mapToInt(truck -> truck.slot)
                .toArray();
        return new FixSample(IntStream.range(0, SAMPLE_SIZE)
                .mapToObj(rank -> clouds.getCloud(slots[rank * slots.length / SAMPLE_SIZE]))
                .toList());
    }

    private static double measureDistance(Site site, Cloud cloud) {
        return cloud.measureDistance(site.origin.x(), site.origin.y(), site.origin.z());
    }
}
