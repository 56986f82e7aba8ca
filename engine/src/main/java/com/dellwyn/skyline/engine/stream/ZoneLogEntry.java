package com.dellwyn.skyline.engine.stream;

import org.jspecify.annotations.Nullable;

/**
 * A published cut of a zone, with the net changes of its candidates since the cut before. The entries from a zone's
 * start, or from a checkpoint, are all that another zone needs to serve that cut and to continue its streams.
 *
 * @param slots the zone's slots that changed, each once
 * @param trucks for each of {@code slots} its candidate, or null. A slot that holds a truck before and after keeps its id.
 * @param origins for each candidate, its partition in the high half and its slot there in the low half
 */
@SuppressWarnings("ArrayRecordComponent") // Entries are never compared or modified.
public record ZoneLogEntry(long[] cut, int[] slots, byte[] @Nullable [] trucks, long[] origins) {}
