package com.dellwyn.skyline.engine.stream;

import org.jspecify.annotations.Nullable;

/**
 * A published cut of a zone, with the net changes of its candidates since the cut before.
 *
 * @param slots the zone's slots that changed, each once
 * @param trucks for each of {@code slots} its candidate, or null. A slot that holds a truck before and after keeps its id.
 */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared or modified.
public record CutChanges(long[] cut, int[] slots, byte[] @Nullable [] trucks) {}
