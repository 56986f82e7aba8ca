package com.dellwyn.skyline.server.replication;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Iterables;
import java.util.Collection;
import java.util.Set;

/**
 * The voters of the latest membership that is known to be committed, and of those that may have followed it.
 *
 * @param index the log index of the committed membership, or 0 for the initial one
 * @param nodeIds the voters of all of them, and each learner that may have become one unknown to them
 * @param soleVoterNodeIds the nodes that are the only voter in one of them
 */
public record KnownVoters(long index, Set<Integer> nodeIds, Set<Integer> soleVoterNodeIds) {
    /** With this many voters, the leader and the promoted learner can commit a promotion that no other voter knows. */
    public static final int PAIR_SIZE = 2;

    /** Returns one membership, which is the committed one at {@code index} or its successor. */
    public static KnownVoters of(long index, Collection<Integer> memberNodeIds, Collection<Integer> voterNodeIds) {
        return new KnownVoters(
                index,
                ImmutableSortedSet.copyOf(voterNodeIds.size() == PAIR_SIZE ? memberNodeIds : voterNodeIds),
                voterNodeIds.size() == 1 ? Set.copyOf(voterNodeIds) : Set.of());
    }

    /** Returns the one with the higher index, or the union if the indices are equal. */
    public KnownVoters merge(KnownVoters other) {
        if (index != other.index) {
            return index > other.index ? this : other;
        }
        return new KnownVoters(
                index,
                ImmutableSortedSet.copyOf(Iterables.concat(nodeIds, other.nodeIds)),
                ImmutableSortedSet.copyOf(Iterables.concat(soleVoterNodeIds, other.soleVoterNodeIds)));
    }
}
