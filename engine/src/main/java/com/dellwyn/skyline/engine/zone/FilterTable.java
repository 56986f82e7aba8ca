package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.certificate.CertifiedFleet;
import com.dellwyn.skyline.engine.geometry.Area;
import com.dellwyn.skyline.engine.stream.Filter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The filters that partitions use for one zone, each linked to {@code reserveDepth} different supporters. A filter that
 * cannot replace a lost supporter is retracted while the others still hold, so one truck's change never blocks a cut.
 *
 * <p>Link {@code filter * reserveDepth + i} joins a filter to one supporter, and is in that supporter's linked list.
 */
final class FilterTable {
    private static final int NONE = -1;

    private final Area area;
    private final CertifiedFleet fleet;
    private final SupportFinder finder;
    private final int reserveDepth;
    private final LongConsumer onRetraction;
    private final List<@Nullable Filter> filters = new ArrayList<>();
    private final LongArrayList origins = new LongArrayList();
    private final IntArrayList hiddenIdHashes = new IntArrayList();
    private final IntArrayList freeIndices = new IntArrayList();
    private final BitSet isRetracted = new BitSet();
    private final IntLinkedOpenHashSet uncheckedIndices = new IntLinkedOpenHashSet();
    private final BitSet blockingPartitions = new BitSet();
    private final IntArrayList supporterSlots = new IntArrayList();
    private final IntArrayList nextLinks = new IntArrayList();
    private final IntArrayList previousLinks = new IntArrayList();
    private final IntArrayList firstLinksBySlot = new IntArrayList();
    private IntSet unsupportedIndices = new IntOpenHashSet();
    private boolean hasNewlyUnsupported;

    /** {@code onRetraction} receives the origin of each filter that its partition must stop using. */
    FilterTable(Area area, CertifiedFleet fleet, SupportFinder finder, int reserveDepth, LongConsumer onRetraction) {
        this.area = area;
        this.fleet = fleet;
        this.finder = finder;
        this.reserveDepth = reserveDepth;
        this.onRetraction = onRetraction;
    }

    int getFilterCount() {
        return filters.size() - freeIndices.size();
    }

    /** Records that {@code origin} uses {@code filter}, and returns the filter's index. */
    int addFilter(long origin, Filter filter, int hiddenIdHash) {
        if (freeIndices.isEmpty()) {
            freeIndices.add(filters.size());
            filters.add(null);
            origins.add(0);
            hiddenIdHashes.add(0);
            for (int count = 0; count < reserveDepth; count++) {
                supporterSlots.add(NONE);
                nextLinks.add(NONE);
                previousLinks.add(NONE);
            }
        }
        int index = freeIndices.popInt();
        filters.set(index, filter);
        origins.set(index, origin);
        hiddenIdHashes.set(index, hiddenIdHash);
        isRetracted.clear(index);
        uncheckedIndices.add(index);
        return index;
    }

    /** Returns the hash of the id of the truck for which the filter was offered. It is only a hint. */
    int getHiddenIdHash(int index) {
        return hiddenIdHashes.getInt(index);
    }

    boolean isRetracted(int index) {
        return isRetracted.get(index);
    }

    /** Gives the filter to {@code origin} and returns true, if it is not retracted and hides {@code truck}. */
    boolean tryMoveFilter(int index, long origin, byte[] truck) {
        boolean isUsable = !isRetracted(index) && getFilter(index).hides(area, truck);
        if (isUsable) {
            origins.set(index, origin);
        }
        return isUsable;
    }

    void removeFilter(int index) {
        unlinkSupporters(index);
        filters.set(index, null);
        uncheckedIndices.remove(index);
        freeIndices.add(index);
    }

    /** Unlinks the truck in {@code slot}, which changed, from the filters that it no longer supports. */
    void onTruckChanged(int slot) {
        byte[] truck = fleet.getTruck(slot);
        int link = slot < firstLinksBySlot.size() ? firstLinksBySlot.getInt(slot) : NONE;
        while (link != NONE) {
            int nextLink = nextLinks.getInt(link);
            if (truck == null || !getFilter(link / reserveDepth).isSupportedBy(area, truck)) {
                unlinkSupporter(link);
                uncheckedIndices.add(link / reserveDepth);
            }
            link = nextLink;
        }
    }

    /** Replaces lost supporters, retracts the filters with too few, and returns whether every filter has support. */
    boolean checkSupport() {
        IntSet previouslyUnsupported = unsupportedIndices;
        unsupportedIndices = new IntOpenHashSet();
        blockingPartitions.clear();
        hasNewlyUnsupported = false;
        while (!uncheckedIndices.isEmpty()) {
            int index = uncheckedIndices.removeFirstInt();
            int[] supporters = finder.selectSupporters(origins.getLong(index), getFilter(index), reserveDepth);
            unlinkSupporters(index);
            for (int rank = 0; rank < supporters.length; rank++) {
                linkSupporter(index * reserveDepth + rank, supporters[rank]);
            }
            if (supporters.length < reserveDepth) {
                retractFilter(index);
            }
            if (supporters.length == 0) {
                unsupportedIndices.add(index);
                blockingPartitions.set(CandidateStore.getPartition(origins.getLong(index)));
                hasNewlyUnsupported |= !previouslyUnsupported.contains(index);
            }
        }
        uncheckedIndices.addAll(unsupportedIndices);
        return unsupportedIndices.isEmpty();
    }

    /** Retracts the filters of every partition. */
    void retractAll() {
        for (int index = 0; index < filters.size(); index++) {
            if (filters.get(index) != null) {
                retractFilter(index);
            }
        }
    }

    /** Returns whether the last check found a filter of {@code partition} without support. */
    boolean isBlockedBy(int partition) {
        return blockingPartitions.get(partition);
    }

    /** Returns whether the last check found a filter without support that had some at the check before. */
    boolean hasNewlyUnsupported() {
        return hasNewlyUnsupported;
    }

    private void retractFilter(int index) {
        if (!isRetracted.get(index)) {
            isRetracted.set(index);
            onRetraction.accept(origins.getLong(index));
        }
    }

    Filter getFilter(int index) {
        return Objects.requireNonNull(filters.get(index));
    }

    private void linkSupporter(int link, int slot) {
        while (firstLinksBySlot.size() <= slot) {
            firstLinksBySlot.add(NONE);
        }
        int nextLink = firstLinksBySlot.set(slot, link);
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
