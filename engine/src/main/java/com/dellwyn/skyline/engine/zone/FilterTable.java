package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.stream.Filter;
import com.dellwyn.skyline.engine.stream.FilterStore;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.function.LongConsumer;

/**
 * The filters that partitions use for one zone, each linked to {@code reserveDepth} different supporters. A filter that
 * cannot replace a lost supporter is retracted while the others still hold, so one truck's change never blocks a cut.
 *
 * <p>Link {@code filter * reserveDepth + i} joins a filter to one supporter, and is in that supporter's linked list.
 */
final class FilterTable {
    private static final int NONE = -1;

    private final SupportFinder finder;
    private final SupportCounts counts;
    private final int reserveDepth;
    private final LongConsumer onRetraction;
    private final FilterStore filters = new FilterStore();
    private final LongArrayList origins = new LongArrayList();

    /** Whether a filter is in use and not retracted. */
    private final BitSet isActive = new BitSet();

    private final IntLinkedOpenHashSet uncheckedIndices = new IntLinkedOpenHashSet();
    private final BitSet blockingPartitions = new BitSet();
    private final IntArrayList supporterSlots = new IntArrayList();
    private final IntArrayList nextLinks = new IntArrayList();
    private final IntArrayList previousLinks = new IntArrayList();
    private final IntArrayList firstLinksBySlot = new IntArrayList();

    /** The filters that were without support at the start of the current round, and still are. */
    private IntSet awaitedIndices = new IntOpenHashSet();

    private boolean isNewRound;

    /** {@code onRetraction} receives the origin of each filter that its partition must stop using. */
    FilterTable(SupportFinder finder, SupportCounts counts, int reserveDepth, LongConsumer onRetraction) {
        this.finder = finder;
        this.counts = counts;
        this.reserveDepth = reserveDepth;
        this.onRetraction = onRetraction;
    }

    int getFilterCount() {
        return filters.getFilterCount();
    }

    /** Records that {@code origin} uses a new filter, and returns the filter's index. */
    int addFilter(long origin, SupportFinder.Design design) {
        int index = filters.addFilter(design.filter());
        if (index == origins.size()) {
            origins.add(0);
            for (int count = 0; count < reserveDepth; count++) {
                supporterSlots.add(NONE);
                nextLinks.add(NONE);
                previousLinks.add(NONE);
            }
        }
        origins.set(index, origin);
        isActive.set(index);
        linkSupporters(index, design.supporterSlots());
        return index;
    }

    boolean isRetracted(int index) {
        return !isActive.get(index);
    }

    void removeFilter(int index) {
        unlinkSupporters(index);
        isActive.clear(index);
        uncheckedIndices.remove(index);
        awaitedIndices.remove(index);
        filters.removeFilter(index);
    }

    /** Unlinks the truck in {@code slot}, which changed, from the filters that it no longer supports. */
    void onTruckChanged(int slot) {
        int link = slot < firstLinksBySlot.size() ? firstLinksBySlot.getInt(slot) : NONE;
        while (link != NONE) {
            int nextLink = nextLinks.getInt(link);
            if (!finder.isSupporter(slot, filters.getFilter(link / reserveDepth))) {
                unlinkSupporter(link);
                uncheckedIndices.add(link / reserveDepth);
            }
            link = nextLink;
        }
    }

    /** Replaces lost supporters, retracts the filters with too few, and returns whether every filter has support. */
    boolean checkSupport() {
        IntSet unsupportedIndices = new IntOpenHashSet();
        blockingPartitions.clear();
        while (!uncheckedIndices.isEmpty()) {
            int index = uncheckedIndices.removeFirstInt();
            int[] supporters = finder.selectSupporters(filters.getFilter(index), reserveDepth);
            unlinkSupporters(index);
            linkSupporters(index, supporters);
            if (supporters.length < reserveDepth) {
                retractFilter(index);
            }
            if (supporters.length == 0) {
                unsupportedIndices.add(index);
                blockingPartitions.set(CandidateStore.getPartition(origins.getLong(index)));
            }
        }
        uncheckedIndices.addAll(unsupportedIndices);
        awaitedIndices.retainAll(unsupportedIndices);
        isNewRound = awaitedIndices.isEmpty() && !unsupportedIndices.isEmpty();
        if (isNewRound) {
            awaitedIndices = unsupportedIndices;
        }
        return unsupportedIndices.isEmpty();
    }

    /** Retracts the filters of every partition. */
    void retractAll() {
        for (int index = 0; index < origins.size(); index++) {
            retractFilter(index);
        }
    }

    /** Returns whether the last check found a filter of {@code partition} without support. */
    boolean isBlockedBy(int partition) {
        return blockingPartitions.get(partition);
    }

    /**
     * Returns whether the last check found filters without support, although all that started the previous round are
     * resolved. A round therefore lasts while a partition is silent, however many more of its filters lose support.
     */
    boolean isNewRound() {
        return isNewRound;
    }

    private void retractFilter(int index) {
        if (isActive.get(index)) {
            isActive.clear(index);
            onRetraction.accept(origins.getLong(index));
        }
    }

    Filter getFilter(int index) {
        return filters.getFilter(index);
    }

    private void linkSupporters(int index, int[] slots) {
        for (int rank = 0; rank < slots.length; rank++) {
            assert finder.isSupporter(slots[rank], getFilter(index)) : "slot " + slots[rank] + " is no supporter";
            linkSupporter(index * reserveDepth + rank, slots[rank]);
        }
    }

    private void linkSupporter(int link, int slot) {
        while (firstLinksBySlot.size() <= slot) {
            firstLinksBySlot.add(NONE);
        }
        int nextLink = firstLinksBySlot.set(slot, link);
        counts.adjustCount(slot, 1);
        supporterSlots.set(link, slot);
        nextLinks.set(link, nextLink);
        previousLinks.set(link, NONE);
        if (nextLink != NONE) {
            previousLinks.set(nextLink, link);
        }
    }

    private void unlinkSupporters(int index) {
        for (int link = index * reserveDepth; link < (index + 1) * reserveDepth; link++) {
            if (supporterSlots.getInt(link) != NONE) {
                unlinkSupporter(link);
            }
        }
    }

    private void unlinkSupporter(int link) {
        int slot = supporterSlots.set(link, NONE);
        counts.adjustCount(slot, -1);
        int nextLink = nextLinks.getInt(link);
        int previousLink = previousLinks.getInt(link);
        if (previousLink == NONE) {
            firstLinksBySlot.set(slot, nextLink);
        } else {
            nextLinks.set(previousLink, nextLink);
        }
        if (nextLink != NONE) {
            previousLinks.set(nextLink, previousLink);
        }
    }
}
