package com.dellwyn.skyline.server.launch;

import java.util.List;
import java.util.stream.Stream;

/**
 * Keeps the vector kernels of certificates and searches out of their callers' machine code. A large build takes rare
 * branches, which deoptimize those callers. An inlined kernel has no optimized code of its own, so it would run dozens of
 * times slower until the compiler gets to it. The calls cost no measurable time. See journal/takeover.md.
 */
final class VectorKernels {
    static final String PACKAGE_PREFIX = "com.dellwyn.skyline.engine.";

    /** None may take or return a vector, which a call would box. */
    static final List<String> METHOD_NAMES = List.of(
            "candidate.SectorFloors::computeAreaNearness",
            "candidate.SectorFloors::matchLower",
            "candidate.SectorFloors::matchLowerLines",
            "candidate.SectorFloors::raiseFloors",
            "candidate.SectorFloors::raiseValues",
            "candidate.StreamSet::measureGaps",
            "certificate.Certificate::classify",
            "certificate.Certificate::findRival",
            "certificate.Certificate::rankRivals",
            "certificate.ChartedCurves::chartCurves",
            "certificate.ChartedCurves::decideByRival",
            "certificate.ChartedCurves::decideByTile",
            "certificate.ChartedCurves::matchUncertain",
            "certificate.ChartedCurves::measureBlock",
            "certificate.FoundRivals::fitCurves",
            "certificate.RivalChange::decideTiles",
            "certificate.SearchRings::updateNeeded",
            "certificate.Sectors::compareCurve",
            "certificate.Sectors::computeFloors",
            "certificate.Sectors::matchAllSomewhere",
            "certificate.Sectors::matchAnyEverywhere",
            "certificate.Sectors::matchNegativeSum",
            "certificate.Sectors::matchNonNegative",
            "certificate.Sectors::packBounds",
            "certificate.Sectors::packUpperLimits",
            "certificate.Sectors::raiseBounds",
            "certificate.Sectors::roundDown",
            "certificate.TileBlock::decideCurve",
            "certificate.TileBlock::decideCurves",
            "certificate.TileBlock::project",
            "feedback.Keys::matchCovering",
            "index.KeyTable::toggleMatches",
            "index.LeafBoxes::matchDisc",
            "index.Quantizer::countPassed",
            "zone.BlockProbability::applyFactors",
            "zone.BlockProbability::computeFactors",
            "zone.BlockProbability::computeKeys",
            "zone.BlockProbability::resetWeights",
            "zone.Probability::addRivals",
            "zone.WatchList::matchDiscs");

    private VectorKernels() {}

    /**
     * The kernels must keep the default compile thresholds. Earlier, the Vector API's methods have no type profiles yet, and
     * the optimized code then allocates every vector for the life of the process. See journal/bugs/hotspot-lags.md.
     */
    static List<String> createFlags() {
        return Stream.concat(
                        Stream.of("quiet"), METHOD_NAMES.stream().map(name -> "dontinline," + PACKAGE_PREFIX + name))
                .map(command -> "-XX:CompileCommand=" + command)
                .toList();
    }
}
