package com.dellwyn.skyline.engine.certificate;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;

/** The events of one batch, grouped by the truck whose certificate they affect. A link names an event, and 0 none. */
final class EventQueue {
    /** The affected trucks, by whether their certificates were closed. */
    final IntArrayList closedSlots = new IntArrayList();

    final IntArrayList openSlots = new IntArrayList();

    /** Pairs of the rival's slot and the next link. A link is the end offset of its pair. */
    private final IntArrayList links = new IntArrayList();

    private int[] firstLinks = {};

    void addEvent(int slot, boolean isClosed, int rivalSlot) {
        firstLinks = IntArrays.grow(firstLinks, slot + 1);
        if (firstLinks[slot] == 0) {
            (isClosed ? closedSlots : openSlots).add(slot);
        }
        links.add(rivalSlot);
        links.add(firstLinks[slot]);
        firstLinks[slot] = links.size();
    }

    /** Returns the first event of {@code slot}, once. Calls for different slots may be concurrent. */
    int takeFirstLink(int slot) {
        int link = firstLinks[slot];
        firstLinks[slot] = 0;
        return link;
    }

    int getNextLink(int link) {
        return links.getInt(link - 1);
    }

    int getRivalSlot(int link) {
        return links.getInt(link - 2);
    }

    /** Ends a batch in which the events of every affected truck were taken. */
    void clear() {
        closedSlots.clear();
        openSlots.clear();
        links.clear();
    }
}
