package com.dellwyn.skyline.bench.simulation;

import com.dellwyn.skyline.bench.simulation.SimulatedLeader.Link;
import com.dellwyn.skyline.bench.workload.RandomWindows;
import com.dellwyn.skyline.engine.assembly.Upstream;
import com.dellwyn.skyline.engine.candidate.PrunerBudget;
import com.dellwyn.skyline.engine.stream.StreamId;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * Drives the engines of partitions and zones through a seeded order of updates, handoffs, deliveries, leader changes,
 * broken streams, and zones that are replaced or move. Invariants: every answer is exact at its cut, cuts never decrease, and once
 * the updates stop every zone reaches the end of every log.
 */
public final class Simulation implements Upstream {
    private static final int STEP_COUNT = 500;
    private static final int MAX_DRAIN_ROUND_COUNT = 10;

    /** What a run covered. */
    public record Coverage(long verifiedCount, long filterCount, long refetchCount) {
        Coverage add(Coverage other) {
            return new Coverage(
                    verifiedCount + other.verifiedCount,
                    filterCount + other.filterCount,
                    refetchCount + other.refetchCount);
        }
    }

    private final SplittableRandom random;
    private final Scenario scenario;
    private final SimulatedLogs logs;
    private final PrunerBudget budget;
    private final int idCount;
    private final List<SimulatedLeader> currentLeaders = new ArrayList<>();
    private final List<SimulatedLeader> allLeaders = new ArrayList<>();
    private final List<SimulatedZone> zones = new ArrayList<>();
    private final List<Link> links = new ArrayList<>();
    private Coverage coverage = new Coverage(0, 0, 0);
    private RandomWindows windows = RandomWindows.NONE;
    private long lastSubscription;

    private Simulation(long seed, PrunerBudget budget) {
        this.budget = budget;
        random = new SplittableRandom(seed).split();
        boolean favoursFeedback = random.nextInt(3) == 0;
        scenario = new Scenario(random, favoursFeedback ? Scenario.Emphasis.FEEDBACK : Scenario.Emphasis.NONE);
        idCount = random.nextInt(25) == 0 ? 1_500 : random.nextInt(4, 160);
        logs = new SimulatedLogs(random, scenario, random.nextInt(1, favoursFeedback ? 10 : 6), idCount);
    }

    /** Runs the seeds from the first argument to before the second, on all cores. */
    public static void main(String[] arguments) {
        System.out.println(runSeeds(Long.parseLong(arguments[0]), Long.parseLong(arguments[1])));
    }

    /** Runs each seed in [firstSeed, endSeed), and throws an AssertionError that names a seed which fails. */
    public static Coverage runSeeds(long firstSeed, long endSeed) {
        return runSeeds(firstSeed, endSeed, _ -> PrunerBudget.UNLIMITED);
    }

    /** The same with the budget that {@code budgetFactory} creates for each seed. */
    static Coverage runSeeds(long firstSeed, long endSeed, LongFunction<PrunerBudget> budgetFactory) {
        return runSimulations(firstSeed, endSeed, seed -> new Simulation(seed, budgetFactory.apply(seed)));
    }

    /** The same with windows on most queries. */
    static Coverage runWindowSeeds(long firstSeed, long endSeed) {
        return runSimulations(firstSeed, endSeed, seed -> {
            Simulation simulation = new Simulation(seed, PrunerBudget.UNLIMITED);
            simulation.windows = new RandomWindows(simulation.random, 0.8);
            return simulation;
        });
    }

    private static Coverage runSimulations(long firstSeed, long endSeed, LongFunction<Simulation> factory) {
        return LongStream.range(firstSeed, endSeed)
                .parallel()
                .mapToObj(
                        seed -> nameFailingSeed(seed, () -> factory.apply(seed).run()))
                .reduce(new Coverage(0, 0, 0), Coverage::add);
    }

    static <T> T nameFailingSeed(long seed, Supplier<T> run) {
        try {
            return run.get();
        } catch (RuntimeException | AssertionError e) {
            throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
        }
    }

    @Override
    public void sendFilters(long subscription, byte[] difference) {
        links.stream()
                .filter(link -> link.stream().subscription() == subscription)
                .forEach(link -> link.sendFilters(difference));
    }

    @Override
    public void sendInventory(StreamId stream, byte[] inventory) {
        links.stream().filter(link -> link.stream().equals(stream)).forEach(link -> link.sendInventory(inventory));
    }

    @Override
    public void resubscribe(StreamId stream) {
        links.stream().filter(link -> link.stream().equals(stream)).findAny().ifPresent(this::reconnectLink);
    }

    private Coverage run() {
        logs.commitUpdates(random.nextInt(2 * idCount));
        for (int partition = 0; partition < logs.getPartitionCount(); partition++) {
            currentLeaders.add(electLeader(partition, 1));
        }
        for (int count = random.nextInt(1, 4); count > 0; count--) {
            startZone();
        }
        for (int step = 0; step < STEP_COUNT; step++) {
            runStep();
        }
        for (int round = 0; !zones.stream().allMatch(SimulatedZone::isCurrent); round++) {
            if (round == MAX_DRAIN_ROUND_COUNT) {
                throw new AssertionError("a zone did not reach the end of the logs in " + round + " rounds");
            }
            runRound();
        }
        List.copyOf(zones).forEach(this::stopZone);
        return coverage;
    }

    private void runStep() {
        int choice = random.nextInt(200);
        if (choice < 36) {
            logs.commitUpdates(1 + random.nextInt(choice < 2 ? idCount : 3 + idCount / 50));
        } else if (choice < 42) {
            logs.startHandoff();
        } else if (choice < 58) {
            logs.advanceHandoff();
        } else if (choice < 95) {
            SimulatedLeader leader = pick(random.nextInt(4) == 0 ? allLeaders : currentLeaders);
            leader.applyEntries(random.nextInt(1, 6));
            if (random.nextInt(4) > 0) {
                leader.source.sealBatches();
            }
        } else if (choice < 150) {
            pick(links).deliverMessages(random.nextInt(4), random.nextInt(3));
        } else if (choice == 150) {
            moveZone(pick(zones));
        } else if (choice < 172) {
            pick(zones).advanceCut();
        } else if (choice < 188) {
            pick(zones).changeQueries();
        } else if (choice < 197) {
            runRound();
        } else if (choice == 197) {
            SimulatedLeader deposed = pick(currentLeaders);
            deposed.depose();
            currentLeaders.set(deposed.partition, electLeader(deposed.partition, deposed.term + 1));
        } else if (choice == 198) {
            reconnectLink(pick(links));
        } else if (random.nextBoolean()) {
            stopZone(pick(zones));
            startZone();
        }
    }

    /** Lets every current leader, link and zone catch up once. */
    private void runRound() {
        for (SimulatedLeader leader : currentLeaders) {
            leader.applyEntries(Integer.MAX_VALUE);
            leader.source.sealBatches();
        }
        List.copyOf(links).forEach(link -> link.deliverMessages(Integer.MAX_VALUE, Integer.MAX_VALUE));
        zones.forEach(SimulatedZone::advanceCut);
    }

    private void openLink(SimulatedLeader leader, SimulatedZone zone) {
        links.add(leader.openLink(zone.engine, zone.tile, zone.equipment, ++lastSubscription));
    }

    private SimulatedLeader electLeader(int partition, long term) {
        SimulatedLeader leader = new SimulatedLeader(partition, term, logs.getLog(partition), budget);
        allLeaders.add(leader);
        zones.forEach(zone -> openLink(leader, zone));
        return leader;
    }

    /** Replaces a subscription. What the old one already sent may still arrive, and what it was sent is lost. */
    private void reconnectLink(Link link) {
        link.leader().source.unsubscribe(link);
        zones.stream().filter(zone -> zone.engine.equals(link.zone())).forEach(zone -> openLink(link.leader(), zone));
    }

    private void startZone() {
        addZone(new SimulatedZone(random, scenario, windows, logs, this));
    }

    private void moveZone(SimulatedZone zone) {
        stopZone(zone);
        addZone(zone.createSuccessor(this));
    }

    private void addZone(SimulatedZone zone) {
        zones.add(zone);
        allLeaders.forEach(leader -> openLink(leader, zone));
    }

    private void stopZone(SimulatedZone zone) {
        coverage = coverage.add(new Coverage(
                zone.getVerifiedCount(),
                zone.engine.getAssembler().getFilterCount(),
                zone.engine.getAssembler().getRefetchCount()));
        zones.remove(zone);
        links.stream()
                .filter(link -> link.zone().equals(zone.engine))
                .forEach(link -> link.leader().source.unsubscribe(link));
        links.removeIf(link -> link.zone().equals(zone.engine));
    }

    private <T> T pick(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }
}
