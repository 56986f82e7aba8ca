package com.dellwyn.skyline.server.gateway.admission;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/**
 * A queue that serves equal costs to all clients that wait, and the elements of one client in order. Not thread-safe.
 *
 * @param <E> an element
 */
final class FairQueue<E> {
    private final class Flow {
        final Object client;
        final Queue<E> elements = new ArrayDeque<>(1);

        /** The virtual time at which the next element is due. */
        long startTime = virtualTime;

        /** Orders flows with equal start times by their arrival. */
        final long number = nextFlowNumber++;

        Flow(Object client) {
            this.client = client;
        }
    }

    private final ToIntFunction<E> costs;
    private final Map<Object, Flow> flowsByClient = new HashMap<>();
    private final Queue<Flow> flows = new PriorityQueue<>(
            Comparator.<Flow>comparingLong(flow -> flow.startTime).thenComparingLong(flow -> flow.number));
    private long virtualTime;
    private long nextFlowNumber;

    FairQueue(ToIntFunction<E> costs) {
        this.costs = costs;
    }

    boolean isEmpty() {
        return flows.isEmpty();
    }

    int countClients() {
        return flows.size();
    }

    void addElement(Object client, E element) {
        Flow flow = flowsByClient.computeIfAbsent(client, Flow::new);
        if (flow.elements.isEmpty()) {
            flows.add(flow);
        }
        flow.elements.add(element);
    }

    /** The queue must not be empty. */
    E removeNext() {
        Flow flow = flows.remove();
        E element = flow.elements.remove();
        chargeFlow(flow, element);
        return element;
    }

    /** Removes the next element for which {@code isEligible} holds. A client without one forfeits its turns. */
    Optional<E> removeNextEligible(Predicate<E> isEligible) {
        // This scan is cheaper than reordering all flows.
        if (flows.stream().allMatch(flow -> flow.elements.stream().noneMatch(isEligible))) {
            return Optional.empty();
        }
        List<Flow> skippedFlows = new ArrayList<>();
        while (true) {
            Flow flow = flows.remove();
            for (Iterator<E> iterator = flow.elements.iterator(); iterator.hasNext(); ) {
                E element = iterator.next();
                if (isEligible.test(element)) {
                    iterator.remove();
                    skippedFlows.forEach(skipped -> skipped.startTime = flow.startTime);
                    flows.addAll(skippedFlows);
                    chargeFlow(flow, element);
                    return Optional.of(element);
                }
            }
            skippedFlows.add(flow);
        }
    }

    /** Removes each client's leading elements for which {@code isExpired} holds. {@code consumer} must not use this queue. */
    void removeExpired(Predicate<E> isExpired, Consumer<E> consumer) {
        for (Flow flow : flows) {
            while (!flow.elements.isEmpty() && isExpired.test(flow.elements.element())) {
                consumer.accept(flow.elements.remove());
            }
        }
        flows.removeIf(flow -> flow.elements.isEmpty());
        flowsByClient.values().removeIf(flow -> flow.elements.isEmpty());
    }

    /** {@code flow} must have been removed from {@link #flows}. */
    private void chargeFlow(Flow flow, E element) {
        virtualTime = Math.max(virtualTime, flow.startTime);
        flow.startTime += costs.applyAsInt(element);
        if (flow.elements.isEmpty()) {
            // Without this, clients that have one element at a time would starve the others.
            virtualTime += Math.ceilDiv(costs.applyAsInt(element), flows.size() + 1);
            flowsByClient.remove(flow.client);
        } else {
            flows.add(flow);
        }
    }
}
