package com.dellwyn.skyline.cli.backup;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.json.JsonReader;
import com.google.common.io.Resources;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/** The files that {@code write_exports.py} has recorded with each release. */
public final class GoldenExports {
    private static final String TRUCKS_NAME = "trucks.json";

    private GoldenExports() {}

    /** Returns the files of version 0.{@code release}.0 by name. */
    public static Map<String, byte[]> readFiles(int release) throws IOException {
        Map<String, byte[]> files = new TreeMap<>();
        try (var archive = new ZipInputStream(
                Resources.getResource("golden/exports-0." + release + ".0.zip").openStream())) {
            for (ZipEntry entry; (entry = archive.getNextEntry()) != null; ) {
                files.put(entry.getName(), archive.readAllBytes());
            }
        }
        return files;
    }

    static List<String> listExportNames(Map<String, byte[]> files) {
        return files.keySet().stream().filter(name -> !name.equals(TRUCKS_NAME)).toList();
    }

    /** Returns the normalized trucks that the release's change feed had when it wrote {@code files}. */
    public static List<Truck> parseTrucks(Map<String, byte[]> files) {
        return JsonReader.parseTree(files.get(TRUCKS_NAME))
                .valueStream()
                .map(json -> normalizeTruck(
                        JsonReader.mergeObject(json, Truck.newBuilder()).build()))
                .toList();
    }

    static Truck toTruck(Update update) {
        return Truck.newBuilder()
                .setTruckId(update.getTruckId())
                .setPricePerMile(update.getPricePerMile())
                .setRating(update.getRating())
                .setHoursLeft(update.getHoursLeft())
                .addAllFixes(update.getFixesList())
                .setEquipment(update.getEquipment())
                .setAvailable(!update.hasAvailable() || update.getAvailable())
                .setExpired(update.getExpired())
                .build();
    }

    /** Makes the defaults explicit, and adds the weight of a repeated fix to the first, as the CSV reader does. */
    public static Truck normalizeTruck(Truck truck) {
        Map<Fix, Double> weights = new LinkedHashMap<>();
        truck.getFixesList()
                .forEach(fix -> weights.merge(fix.toBuilder().clearWeight().build(), fix.getWeight(), Double::sum));
        Truck.Builder normalized = truck.toBuilder()
                .setEquipment(truck.getEquipment())
                .setAvailable(!truck.hasAvailable() || truck.getAvailable())
                .clearFixes();
        weights.forEach((fix, weight) -> normalized.addFixes(fix.toBuilder().setWeight(weight)));
        return normalized.build();
    }
}
