package com.dellwyn.skyline.engine.dense;

import com.dellwyn.skyline.engine.geometry.Point;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Dense trucks that are near each other and share {@link RingTiles}. It assigns every query of the zone to one tile. Any
 * assignment gives valid bounds, and a nearer tile gives tighter ones.
 */
final class Site {
    /** A pickup gets a new tile if its slack in each other exceeds this share of its depth. */
    private static final double MAX_SLACK_SHARE = 0.25;

    /** A new tile costs a pass over all rival lists. Unless the queries become more, it needs this much more slack. */
    private static final double STEADY_SLACK_FACTOR = 2;

    private static final double MIN_QUERY_GROWTH = 1.05;

    /** A tile with this many pickups allows half of that, since they share the cost of another tile. */
    private static final double HALF_SLACK_PICKUP_COUNT = 100;

    /** A new tile must reduce the slack to this share. That of a distant pickup is never 0. */
    private static final double MIN_SLACK_GAIN = 0.6;

    /** The origin of the float coordinates of the site's fixes and pickups. */
    final Point origin;

    /** A truck within this distance of the origin joins the site. */
    final double radius;

    RingTiles tiles = new RingTiles();
    int truckCount;

    /** The trucks that joined since the tiles were replaced. */
    int addedTruckCount;

    /** The pickups of all queries, and those of the last call of {@link #assignQueries}. */
    List<TilePickups> allPickups = List.of();

    List<TilePickups> newPickups = List.of();

    private final List<TilePickups> pickupsByTile = new ArrayList<>();
    private @Nullable FixSample sample;
    /** The number of queries when their growth last allowed new tiles. */
    private int tiledQueryCount;

    private final int maxTileCount;

    Site(Point origin, double radius, int maxTileCount) {
        this.maxTileCount = maxTileCount;
        this.radius = radius;
        this.origin = origin;
    }

    /** {@link #assignQueries} must follow before the pickups are read. */
    void dropRetiredHandles(QueryTable queries) {
        pickupsByTile.replaceAll(pickups -> pickups.dropRetiredHandles(queries));
    }

    /** Drops the retired handles and adds {@code newHandles}. {@code sampler} is called if the tiles must be replaced. */
    void assignQueries(QueryTable queries, IntList newHandles, Supplier<FixSample> sampler) {
        dropRetiredHandles(queries);
        IntList unassigned = newHandles;
        if (sample == null
                || 4 * addedTruckCount > 3 * truckCount
                || pickupsByTile.stream().filter(TilePickups::isEmpty).count() > maxTileCount / 2) {
            sample = sampler.get();
            addedTruckCount = 0;
            tiledQueryCount = 0;
            tiles = new RingTiles();
            pickupsByTile.clear();
            unassigned = IntArrayList.toList(
                    IntStream.range(0, queries.getHandleLimit()).filter(queries::contains));
        }
        boolean hasGrown = queries.getQueryCount() > MIN_QUERY_GROWTH * tiledQueryCount;
        tiledQueryCount = hasGrown ? queries.getQueryCount() : Math.min(tiledQueryCount, queries.getQueryCount());
        double maxSlackShare = (hasGrown ? 1 : STEADY_SLACK_FACTOR) * MAX_SLACK_SHARE;
        Map<Integer, IntList> additions = new TreeMap<>();
        for (int position = 0; position < unassigned.size(); position++) {
            int handle = unassigned.getInt(position);
            int tile = selectTile(sample.createView(queries.getRequest(handle).pickup()), maxSlackShare, additions);
            additions.computeIfAbsent(tile, _ -> new IntArrayList()).add(handle);
        }
        newPickups = new ArrayList<>();
        additions.forEach((tile, handles) -> {
            TilePickups pickups = pickupsByTile.get(tile);
            pickupsByTile.set(tile, pickups.addHandles(handles, queries));
            handles.retainAll(newHandles);
            newPickups.add(pickups.replaceHandles(handles.toIntArray(), queries));
        });
        allPickups =
                pickupsByTile.stream().filter(pickups -> !pickups.isEmpty()).toList();
    }

    private int selectTile(FixSample.View view, double maxSlackShare, Map<Integer, IntList> additions) {
        int bestTile = 0;
        double bestSlack = Double.POSITIVE_INFINITY;
        for (int tile = 0; tile < tiles.getTileCount(); tile++) {
            double slack = view.measureSlack(tiles.getTile(tile));
            if (slack < bestSlack) {
                bestSlack = slack;
                bestTile = tile;
            }
        }
        int pickupCount = pickupsByTile.isEmpty()
                ? 0
                : pickupsByTile.get(bestTile).handles.length
                        + additions.getOrDefault(bestTile, IntList.of()).size();
        if (bestSlack * (1 + pickupCount / HALF_SLACK_PICKUP_COUNT) <= maxSlackShare * view.depth()
                || tiles.getTileCount() == maxTileCount) {
            return bestTile;
        }
        RingTiles.RingTile tile = view.createTile();
        if (view.measureSlack(tile) > MIN_SLACK_GAIN * bestSlack) {
            return bestTile;
        }
        pickupsByTile.add(new TilePickups(tiles.getTileCount(), tile, origin));
        tiles.addTile(tile);
        return tiles.getTileCount() - 1;
    }
}
