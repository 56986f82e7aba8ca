package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.certificate.Parallelism;
import com.dellwyn.skyline.engine.certificate.SizeLimits;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.NearbyTrucks;
import com.dellwyn.skyline.engine.model.TruckRecord;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The evaluator of a zone of {@link NearbyTrucks}. Its queries have different selectors, so no certificate could serve two of them,
 * and each keeps a {@link QueryFrontier} instead. See journal/query-filters.md. Not thread-safe.
 */
public final class FrontierEvaluator implements AnswerEvaluator {
    private static final int MAX_WORKER_COUNT = 8;

    private final ZoneTrucks trucks;
    private final Parallelism parallelism;
    private final MemoryBudget budget;
    private final CriteriaTree tree;
    private final List<FrontierUpdater> updaters;
    private final FrontierCost cost;
    private final Map<Query, FrontierAnswer> answers = new LinkedHashMap<>();
    private final byte[] buffer = new byte[Candidate.MAX_BYTE_COUNT];

    public FrontierEvaluator(Parallelism parallelism, SizeLimits sizes, MemoryBudget budget) {
        this(new ZoneTrucks(), parallelism, sizes, budget);
    }

    FrontierEvaluator(ZoneTrucks trucks, Parallelism parallelism, SizeLimits sizes, MemoryBudget budget) {
        this.trucks = trucks;
        this.parallelism = parallelism;
        this.budget = budget;
        tree = new CriteriaTree(sizes);
        updaters = Stream.generate(() -> new FrontierUpdater(trucks, tree, sizes.minIndexedFrontierSize()))
                .limit(MAX_WORKER_COUNT)
                .toList();
        cost = new FrontierCost(updaters.getFirst());
    }

    @Override
    public void putTruck(int slot, byte @Nullable [] truck) {
        trucks.put(slot, truck);
    }

    @Override
    public void updateAnswers() {
        var batch = new FrontierUpdater.Batch(new BitSet(), new ArrayList<>());
        trucks.changedSlots.forEach(slot -> indexTruck(slot, batch));
        tree.rebuildIfDegraded();
        cost.invalidateEstimate();
        if (!batch.slots().isEmpty()) {
            runTasks(List.copyOf(answers.values()), (answer, updater) -> answer.applyBatch(updater, batch));
        }
        trucks.publishTrucks();
        checkMemory(0);
    }

    @Override
    public void openQueries(List<Query> newQueries) {
        newQueries.forEach(query -> answers.put(query, new FrontierAnswer(query, trucks, tree)));
        moveQueries(newQueries.stream()
                .map(query -> new QueryMove(query, query.parameters))
                .toList());
    }

    @Override
    public void resumeQueries(List<Query> resumedQueries) {
        resumedQueries.forEach(query -> answers.computeIfAbsent(query, _ -> new FrontierAnswer(query, trucks, tree)));
        runTasks(resumedQueries, (query, updater) -> getAnswer(query).resumeAnswer(updater));
        checkMemory(0);
    }

    @Override
    public void moveQueries(List<QueryMove> moves) {
        runTasks(moves, (move, updater) -> getAnswer(move.query()).moveAnswer(updater, move.parameters()));
        checkMemory(0);
    }

    @Override
    public void closeQuery(Query query) {
        answers.remove(query);
        checkMemory(0);
    }

    @Override
    public double estimateExtraCores(QueryParameters parameters) {
        return cost.estimateCores(parameters);
    }

    @Override
    public int getQueryCount() {
        return answers.size();
    }

    @Override
    public void checkMemory(long extraBytes) {
        budget.checkUsage(new MemoryBudget.Usage(
                trucks.current.countBytes() + (long) CriteriaTree.BYTES_PER_TRUCK * trucks.current.getSlotLimit(),
                answers.values().stream().mapToLong(FrontierAnswer::countBytes).sum(),
                extraBytes));
    }

    @Override
    public void auditState() {
        answers.forEach((query, answer) -> StateAudit.auditFrontier(
                query, answer.getFrontier(), updaters.getFirst().buildFrontier(query.parameters, 0)));
    }

    boolean isOpen(Query query) {
        return answers.containsKey(query);
    }

    private FrontierAnswer getAnswer(Query query) {
        FrontierAnswer answer = answers.get(query);
        if (answer == null) {
            throw new IllegalArgumentException("the query is not open: " + query.parameters);
        }
        return answer;
    }

    private void indexTruck(int slot, FrontierUpdater.Batch batch) {
        batch.slots().set(slot);
        if (!trucks.current.contains(slot)) {
            tree.removeTruck(slot);
            return;
        }
        byte[] truck = trucks.current.readTruck(slot, buffer);
        var arrival = new FrontierUpdater.Arrival(slot, TruckRecord.getCriteria(truck), Candidate.getBall(truck));
        tree.putTruck(slot, arrival.criteria(), arrival.ball());
        if (!answers.isEmpty()) {
            batch.arrivals().add(arrival);
        }
    }

    private <T> void runTasks(List<T> items, BiConsumer<T, FrontierUpdater> action) {
        parallelism.runTasks(
                items.size(),
                updaters.size(),
                (worker, index) -> action.accept(items.get(index), updaters.get(worker)));
    }
}
