package com.dellwyn.skyline.engine.zone;

import static com.dellwyn.skyline.engine.certificate.TileBlock.FLOAT_COUNT;
import static com.dellwyn.skyline.engine.certificate.TileBlock.WIDTH;

import com.dellwyn.skyline.engine.certificate.TileBlock;
import com.dellwyn.skyline.engine.geometry.Area;
import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.engine.geometry.Tile;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** 64 tiles that cover a zone whatever its queries are. They are nearly square, and small where trucks are dense. */
final class FixedTiles {
    static final int COUNT = Long.SIZE;
    static final int BLOCK_COUNT = COUNT / WIDTH;

    private record Cell(Tile tile, List<FacePoint> points) {
        double getPriority() {
            return (1 + points.size()) * Math.sqrt(tile.maxU() - tile.minU() + tile.maxV() - tile.minV());
        }

        Cell restrictTo(Tile part) {
            return new Cell(part, points.stream().filter(part::contains).toList());
        }
    }

    /** In the layout of {@link TileBlock}. */
    final float[] balls = new float[BLOCK_COUNT * FLOAT_COUNT];

    private final List<Tile> tiles;
    private double minRadius = Double.MAX_VALUE;

    FixedTiles(Tile zone, List<FacePoint> truckSample) {
        List<Cell> cells = new ArrayList<>(List.of(new Cell(zone, truckSample).restrictTo(zone)));
        while (cells.size() < COUNT) {
            Cell cell = Collections.max(cells, Comparator.comparingDouble(Cell::getPriority));
            int index = cells.indexOf(cell);
            cells.remove(index);
            cells.addAll(
                    index,
                    splitInHalf(cell.tile()).stream().map(cell::restrictTo).toList());
        }
        tiles = cells.stream().map(Cell::tile).toList();
        for (int index = 0; index < COUNT; index++) {
            Area area = new Area(tiles.get(index));
            TileBlock.writeTile(balls, index, area.getCentre(), area.getRadius());
            minRadius = Math.min(minRadius, area.getRadius());
        }
    }

    double getMinRadius() {
        return minRadius;
    }

    int findTile(FacePoint pickup) {
        for (int index = 0; index < COUNT; index++) {
            if (tiles.get(index).contains(pickup)) {
                return index;
            }
        }
        throw new IllegalArgumentException("pickup " + pickup + " is outside the zone");
    }

    private static List<Tile> splitInHalf(Tile tile) {
        double u = (tile.minU() + tile.maxU()) / 2;
        double v = (tile.minV() + tile.maxV()) / 2;
        return tile.maxU() - tile.minU() > tile.maxV() - tile.minV()
                ? List.of(
                        new Tile(tile.face(), tile.minU(), u, tile.minV(), tile.maxV()),
                        new Tile(tile.face(), u, tile.maxU(), tile.minV(), tile.maxV()))
                : List.of(
                        new Tile(tile.face(), tile.minU(), tile.maxU(), tile.minV(), v),
                        new Tile(tile.face(), tile.minU(), tile.maxU(), v, tile.maxV()));
    }
}
