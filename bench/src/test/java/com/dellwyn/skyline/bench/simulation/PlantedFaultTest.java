package com.dellwyn.skyline.bench.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compiles one engine class with a fault, and requires that the seeds of {@link SimulationTest} find it. */
class PlantedFaultTest {
    private static final String CLASS_PATH = System.getProperty("java.class.path");

    @TempDir
    Path outputDirectory;

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = ';', textBlock = """
        dropped sub-threshold rival ; zone/Evaluator ; factors.addRival( ; if (!isBelowThreshold(parts.getOwner(rivals.getInt(position)), parameters)) factors.addRival(
        skipped support check ; feedback/ZoneFeedback ; return !isRefetching() ; return isRefetching() | true
        forgotten retraction ; feedback/Retractions ; lastGeneration() < oldestGeneration ; lastGeneration() <= oldestGeneration
        forgotten change of reference ; feedback/Retractions ; oldestGeneration <= untrackedGeneration ; oldestGeneration < 0
        filter beyond its supporter ; feedback/FilterPool ; return Keys.covers(supportKey, filterKey) ; return supportKey != Keys.NONE
        distance of a farther fix ; feedback/DistanceScale ; Math.min(lowest, squaredChord) ; squaredChord
        unretracted cell ; feedback/FilterSet ; |= 1L << cell ; |= 0
        inward-rounded bound ; geometry/Ball ; Math.nextUp( ; 0.95f * Math.nextDown(
        ignored digest ; candidate/CandidateStream ; digest == Inventory.computeDigest(trucks.readTruck(slot, buffer), key) ; digest != 0
        ignored handoff dependency ; assembly/BatchQueues ; reached < dependency.getValue() ; reached < -1
        """)
    void simulationFindsWrongAnswer(String fault, String className, String correctCode, String faultyCode)
            throws Exception {
        assertFaultIsFound(Simulation.class, "runSeeds", fault, className, correctCode, faultyCode);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = ';', textBlock = """
        part as a witness ; certificate/BoundFinder ; trucks.hasParts() ; false
        ignored change to equal criteria ; certificate/Recertifier ; (first == criteria) == (second == criteria) ; true
        equal trucks that are no rivals ; certificate/BoundFinder ; trucks.isOwnRival(slot) ? -1 : slot ; slot
        skipped rank of a new criterion ; index/KeyEncoder ; secondCost)) - 1L ; secondCost))
        dropped deferred rival ; zone/PartProver ; deferredRivals.add(rival) ; deferredRivals.clear()
        certain verdict despite a new rival ; certificate/Events ; changed | changed >>> TileBlock.WIDTH ; changed
        search remembered across batches ; zone/PartProver ; safeSquaredChords.clear() ; safeSquaredChords.size()
        departed rival that a product lacks ; zone/AnswerTracker ; queue.addRival(rival, undecidedLanes) ; queue.hashCode()
        wedge without its last sector ; certificate/RivalChange ; (end + rotation) ; (end + rotation - 1)
        change hidden by its new curve alone ; certificate/Events ; packUpperLimits(first, second, ; packUpperLimits(second, second,
        box without its height ; certificate/BoxBlocks ; offset + V, minV - padding, maxV + padding ; offset + V, maxV - padding, maxV + padding
        products that keep a departed rival ; zone/ComparisonQueue ; block.restoreProducts() ; block.hashCode()
        stale count of a group ; zone/TruckOwners ; group.slots.size() != group.publishedCount ; false
        removal that outlives an upsert ; zone/AnswerWriter ; !upsertedSlots.contains(removedSlots.getInt(position)) ; true
        unwatched member ; zone/ProofEvaluator ; isMember ? liveSquaredChords[rank] ; false ? liveSquaredChords[rank]
        block that takes ties for dominance ; zone/BlockProbability ; == criteria ? 1 : 0 ; == criteria ? 0 : 0
        lane with the higher of two cutoffs ; zone/PickupBlock ; query.cutoff < last.cutoff ; query.cutoff > last.cutoff
        block that counts each part of a rival ; zone/ComparisonQueue ; factors.getRival(position) == rival ; factors.getRival(position) == rival && undecidedLanes == 0
        bound of a part taken for its share ; zone/ProofEvaluator ; boundLanes(openLanes, 0) ; boundLanes(openLanes, 1)
        rival listed since the block ; zone/PartProver ; int index = appliedCount ; int index = copy.getRivalCount()
        split rival of a block applied again ; zone/PartProver ; index < appliedCount && rows.hasParts() ; index < 0
        disc rounded inward ; zone/WatchList ; MARGIN_CM = 200 ; MARGIN_CM = 0
        arrival that a watch forgets ; zone/WatchTable ; watch.addRival(rivalPart) ; watch.hashCode()
        watch trusted beyond its disc ; zone/Watch ; liveSquaredChord <= completeSquaredChord ; completeSquaredChord >= 0
        fixes cached for other criteria ; zone/RivalFixCache ; newCriteria != criteria ; criteria == 0
        unwatched proof ; zone/PartProver ; Math.max(unlistedSquaredChord, nearestDominated) ; Watch.NONE
        bound reused for a lower threshold ; zone/ProofEvaluator ; total < parameters.getCutoff() ; true
        large negligible share ; zone/PartProver ; NEGLIGIBLE_SHARE = 1e-13 ; NEGLIGIBLE_SHARE = 1e-4
        unmarked proof of a block ; zone/BlockProver ; fleet.getCertificates().markProof(part, copy, listIndex) ; copy.hashCode()
        unmarked proof of one pickup ; zone/PartProver ; bound < previousBound ; false
        lost witness that is no proof ; certificate/RivalChange ; isOnlyWitness && wasNoWitness ; isOnlyWitness
        rebuilt certificate missing from a reverse list ; certificate/Recertifier ; events.containsRival(rivalSlot) ; false
        watch bound without the rival's radius ; certificate/WatchBounds ; rival.radius()) * rival.radius() ; rival.radius()) * 0
        corner disc without the rival's radius ; certificate/CornerDiscs ; radii[index] + rival.radius() ; radii[index]
        proofs assumed after a new build ; zone/AnswerTracker ; events == null || events.isRebuilt() ? null : events ; events
        """)
    void evaluatorSimulationFindsWrongAnswer(String fault, String className, String correctCode, String faultyCode)
            throws Exception {
        assertFaultIsFound(EvaluatorSimulation.class, "runSeeds", fault, className, correctCode, faultyCode);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = ';', textBlock = """
        tile without a radius ; dense/TilePickups ; computeShift(2 * offset) ; computeShift(0)
        pickup without its offset ; dense/TilePickups ; computeShift(offset) ; computeShift(0)
        ring rounded outward ; dense/TilePickups ; tile.ringWidth + 0.5 ; tile.ringWidth - 0.5
        overstated term ; dense/RingTiles ; 0.9999 * TERM_SCALE ; 1.5 * TERM_SCALE
        departure that stays in the sums ; dense/RingSums ; arrives ? 1 : -1 ; arrives ? 1 : 0
        sums that outlive their list ; dense/DenseTruck ; sums.clear() ; sums.hashCode()
        equal rivals counted once ; dense/ExactProduct ; count > 1 && ; false &&
        event beyond the score limit ; dense/RivalEvents ; BELOW_ALL_SCORES, scoreLimit) ; BELOW_ALL_SCORES, Math.min(scoreLimit + (1 << 23), RivalColumns.ABOVE_ALL_SCORES))
        ignored end of a proof ; dense/RivalEvents ; pairs.getScoreLimit(row)) ; pairs.getScoreLimit(row) - (1 << 21))
        arrival that a stored proof lacks ; dense/RivalEvents ; pairs.isMember(row) || pairs.isStored(row) ; pairs.isMember(row)
        witness by its centre ; dense/RivalSearch ; + rival.radius < gap ; < gap
        witness against the centre only ; dense/WitnessSet ; distance - own.radius - 1 ; distance
        witness that outlives its cloud ; dense/RivalEvents ; truck.witnesses.removeWitness(position) ; false
        witness that a stored proof lacks ; dense/PairProver ; !truck.pairs.isMember(row) ; false
        ignored arrival ; dense/RivalEvents ; if (after != null) { ; if (after != null && before != null) {
        ignored change to equal criteria ; dense/RivalEvents ; (before.criteria == own.criteria) == (after.criteria == own.criteria) ; true
        unwatched rivals outside the list ; dense/PairProver ; + searchedReach ; * 0
        sample taken for a complete list ; dense/PairProver ; truck.rivals.isComplete && ; true &&
        upper bound taken for a survival ; dense/PairProver ; && product.isAccurate() ; && true
        large suppressed change ; dense/DenseEvaluator ; SUPPRESSED_CHANGE = 2e-10 ; SUPPRESSED_CHANGE = 2e-8
        delegated truck that is not listed ; certificate/Recertifier ; (after.isClosed() && !fleet.isDelegated.get(slot)) ; after.isClosed()
        """)
    void denseSimulationFindsWrongAnswer(String fault, String className, String correctCode, String faultyCode)
            throws Exception {
        assertFaultIsFound(EvaluatorSimulation.class, "runDenseSeeds", fault, className, correctCode, faultyCode);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = ';', textBlock = """
        ring without a margin ; dense/TilePickups ; + Lengths.getMargin(extent) ; + 0
        changed rival without a margin ; dense/ChangeSet ; + MARGIN_CM ; + 0
        """)
    void denseRoundingTestFindsWrongAnswer(String fault, String className, String correctCode, String faultyCode)
            throws Exception {
        assertFaultIsFound(DenseRoundingTest.class, "runSeeds", fault, className, correctCode, faultyCode);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = ';', textBlock = """
        borderline truck that a move skips ; zone/PickupScanner ; || origin.isBorderline(value) ; || false
        dense entry that a new threshold skips ; dense/DenseEvaluator ; request.cutoff() != query.request.cutoff() ; false
        """)
    void relocationSimulationFindsWrongAnswer(String fault, String className, String correctCode, String faultyCode)
            throws Exception {
        assertFaultIsFound(EvaluatorSimulation.class, "runRelocationSeeds", fault, className, correctCode, faultyCode);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = ';', textBlock = """
        group divided out like one truck ; zone/ProductUpdater ; |= TruckOwners.isGroup(rival) ; |= false
        underflow taken for a product ; zone/ProductUpdater ; highLanes & kernel.inexactLanes ; highLanes & 0
        """)
    void keptProductsTestFindsWrongAnswer(String fault, String className, String correctCode, String faultyCode)
            throws Exception {
        assertFaultIsFound(KeptProductsTest.class, "runSeeds", fault, className, correctCode, faultyCode);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = ';', textBlock = """
        kept product that misses an arrival ; zone/StoredAnswers ; else if (!isPublished ; else if (isPublished
        complete lane after a lost watch ; zone/ProductUpdater ; products.hasLostWatch ? 0 ; false ? 0
        lane trusted beyond its complete key ; zone/ProductUpdater ; kernel.liveKeys[lane] > block.keys[COMPLETE_KEY + lane] ; false
        factor that a new lane never had ; zone/ProductUpdater ; loadRival(block, before, lanes) ; loadRival(block, before, block.usedLanes)
        search that covers a distant lane ; zone/ProductExtender ; Math.max(disc.radius(), radius) ; disc.radius()
        kept product that takes ties for dominance ; zone/DecodedFixes ; == criteria ? 1 : 0 ; == criteria ? 0 : 0
        group with the cutoff of its last query ; zone/QueryGroup ; Math.min(cutoff, query.cutoff) ; query.cutoff
        region that misses an arrival ; zone/ProductExtender ; region.owners().add(rival) ; region.hashCode()
        region that outlives its watch ; zone/ProductUpdater ; products.regions.clear() ; products.regions.size()
        region taken for a larger disc ; zone/SearchedRegion ; + disc.radius() + Ball.MARGIN ; + disc.radius() / 2
        unwatched region ; zone/ProductExtender ; new Watched(products.part, ball) ; new Watched(products.part, disc.withRadius(disc.radius() / 2))
        """)
    void keptSimulationFindsWrongAnswer(String fault, String className, String correctCode, String faultyCode)
            throws Exception {
        assertFaultIsFound(EvaluatorSimulation.class, "runKeptSeeds", fault, className, correctCode, faultyCode);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = ';', textBlock = """
        sample taken for all rivals ; certificate/CertificateBuilder ; if (!result.isClosed()) { ; if (!result.isClosed() && isCrowded) {
        """)
    void sampledSimulationFindsWrongAnswer(String fault, String className, String correctCode, String faultyCode)
            throws Exception {
        assertFaultIsFound(EvaluatorSimulation.class, "runSampledSeeds", fault, className, correctCode, faultyCode);
    }

    /** Each search starts at a seed that shows its fault, which only saves time. */
    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = ';', textBlock = """
        release that keeps a pruned member ; zone/ProductTable ; products.visitTrackingGroups( ; List.<QueryGroup>of().forEach( ; 110 ; wrong answer
        released truck without new proofs ; zone/ProductTable ; markReachedPairs(products.owner, dirty) ; tree.hashCode() ; 24 ; wrong answer
        value of a lower cutoff ; zone/ProductUpdater ; lane] < block.numbers[CUTOFF + lane] ; lane] == 0 ; 0 ; wrong state
        batches until no truck is costly ; zone/ZoneEvaluator ; batchCount < maxBatchCount ; maxBatchCount > 0 ; 243 ; unbounded work
        """)
    void transitionSimulationFindsFault(
            String fault, String className, String correctCode, String faultyCode, long firstSeed, String message)
            throws Exception {
        compileWithFault(className, correctCode, faultyCode);
        assertSeedsFail(TransitionSimulation.class, "runSeeds", firstSeed, firstSeed + 2_000, fault, message);
    }

    private void assertFaultIsFound(
            Class<?> simulation,
            String methodName,
            String fault,
            String className,
            String correctCode,
            String faultyCode)
            throws Exception {
        int seedCount = methodName.equals("runSeeds") ? SimulationTest.SEED_COUNT : SimulationTest.DENSE_SEED_COUNT;
        compileWithFault(className, correctCode, faultyCode);
        assertSeedsFail(simulation, methodName, 0, seedCount, fault, "wrong answer");
    }

    private void assertSeedsFail(
            Class<?> simulation, String methodName, long firstSeed, long endSeed, String fault, String message)
            throws Exception {
        List<URL> urls = new ArrayList<>(List.of(outputDirectory.toUri().toURL()));
        for (String entry : CLASS_PATH.split(File.pathSeparator, -1)) {
            urls.add(Path.of(entry).toUri().toURL());
        }
        try (var loader = new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
            // An assertion would end the run before the answer is wrong.
            loader.setDefaultAssertionStatus(false);
            Method runSeeds = loader.loadClass(simulation.getName()).getMethod(methodName, long.class, long.class);

            assertThatThrownBy(
                            () -> {
                                for (long seed = firstSeed; seed < endSeed; seed++) {
                                    runSeeds.invoke(null, seed, seed + 1);
                                }
                            },
                            fault)
                    .rootCause()
                    .hasMessageContaining(message);
        }
    }

    private void compileWithFault(String className, String correctCode, String faultyCode) throws IOException {
        Path original = Path.of(
                System.getProperty("skyline.root"),
                "engine/src/main/java/com/dellwyn/skyline/engine",
                className + ".java");
        String source = Files.readString(original);
        assertThat(source).containsOnlyOnce(correctCode);
        source = source.replace(correctCode, faultyCode);
        if (faultyCode.contains("isBelowThreshold")) {
            source = source.substring(0, source.lastIndexOf('}')) + """
                    private boolean isBelowThreshold(int rival, QueryParameters parameters) {
                        return rival >= 0 && owners.exists(rival) && !Explanation.compute(owners.trucks.current, owners.trucks.current.copyTruck(rival), parameters).reachesThreshold();
                    }}
                    """;
        }
        Path faulty = Files.writeString(outputDirectory.resolve(original.getFileName()), source);
        ByteArrayOutputStream errors = new ByteArrayOutputStream();
        int exitCode = ToolProvider.getSystemJavaCompiler()
                .run(
                        null,
                        null,
                        errors,
                        "-proc:none",
                        "--add-modules=jdk.incubator.vector",
                        "-cp",
                        CLASS_PATH,
                        "-d",
                        outputDirectory.toString(),
                        faulty.toString());
        assertThat(exitCode).as("javac printed %s", errors).isZero();
    }
}
