package com.dellwyn.skyline.server.partition.handoff;

import com.dellwyn.skyline.server.proto.partition.Adopt;
import com.dellwyn.skyline.server.proto.partition.Command;
import com.dellwyn.skyline.server.proto.partition.FencePeer;
import com.dellwyn.skyline.server.proto.partition.Freeze;
import com.dellwyn.skyline.server.proto.partition.Handoff;
import com.dellwyn.skyline.server.proto.partition.Ownership;
import com.dellwyn.skyline.server.proto.partition.Release;
import com.dellwyn.skyline.server.proto.partition.Settle;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The source's side of a handoff. All progress is in the replicated state and every step is idempotent, so any later
 * leader can resume, even while a deposed one is still running.
 */
public final class HandoffProtocol {
    private final LedPartition source;
    private final RemotePartitions remotes;

    /** By target, the freeze sequence of the latest handoff that is known to be settled. */
    private final Map<Integer, Long> settledFreezeSequences = new ConcurrentHashMap<>();

    public HandoffProtocol(LedPartition source, RemotePartitions remotes) {
        this.source = source;
        this.remotes = remotes;
    }

    /** Returns the targets whose latest handoff is not known to be settled. */
    public List<Integer> listUnsettledTargets() {
        return source.readState(state -> state.getHandoffs().listOutgoing()).stream()
                .filter(handoff -> handoff.getFreezeSequence() != getSettledFreezeSequence(handoff.getPeer()))
                .map(Handoff::getPeer)
                .toList();
    }

    /** Moves those of {@code trucks} that are still at their ownership number and in no other handoff to {@code target}. */
    public void moveTrucks(int target, List<Ownership> trucks) {
        finishHandoff(target);
        // A frozen truck takes no update until the target answers, so an unreachable target must not cause a freeze.
        remotes.requireQuorum(target);
        source.commitCommand(Command.newBuilder()
                .setFreeze(Freeze.newBuilder()
                        .setTarget(target)
                        .setSettledFreezeSequence(getSettledFreezeSequence(target))
                        .addAllTrucks(trucks)));
        finishHandoff(target);
    }

    /**
     * Makes partition 0 depend on this new partition, before any truck moves here. A fence has that effect, and the one at
     * sequence 1 fences no entry and applies only once.
     */
    public void linkPartition() {
        remotes.commitStep(
                0,
                Command.newBuilder()
                        .setFencePeer(FencePeer.newBuilder()
                                .setPeer(source.getPartition())
                                .setRepairSequence(1)));
    }

    /** Runs the remaining steps of the latest handoff to {@code target}. */
    public void finishHandoff(int target) {
        record Progress(Handoff handoff, Adopt.Builder adopt) {}
        while (true) {
            Progress progress = source.readState(state -> {
                Handoff outgoing = state.getHandoffs().getOutgoing(target);
                return new Progress(
                        outgoing,
                        Adopt.newBuilder()
                                .setSource(source.getPartition())
                                .setFreezeSequence(outgoing.getFreezeSequence())
                                .setSourceAgeMs(state.getAgeMs())
                                .setMinVersion(state.getMinVersion())
                                .setForgottenTimeMs(state.getDirectory().getForgottenTimeMs())
                                .addAllEndedHolds(state.getHolds().copyEndedIds(outgoing.getTruckIdsList()))
                                .addAllWriters(
                                        state.getWriters().copyForTrucks(outgoing.getTruckIdsList(), state.getAgeMs()))
                                .setWriterWatermarkMs(state.getWriters().getWatermarkMs())
                                .setTrucks(state.getHandoffs().copyFrozenRows(target)));
            });
            Handoff handoff = progress.handoff();
            if (handoff.getFreezeSequence() == getSettledFreezeSequence(target)) {
                return;
            }
            if (handoff.getReleaseSequence() == 0) {
                adoptAndRelease(handoff, progress.adopt());
            } else if (handoff.getReleaseSequence() == handoff.getFreezeSequence()) {
                // A repair has ended the handoff, and does so on both sides.
                settledFreezeSequences.put(target, handoff.getFreezeSequence());
            } else {
                settleHandoff(handoff);
            }
        }
    }

    private void adoptAndRelease(Handoff handoff, Adopt.Builder adopt) {
        long adoptSequence =
                remotes.commitStep(handoff.getPeer(), Command.newBuilder().setAdopt(adopt));
        source.commitCommand(Command.newBuilder()
                .setRelease(Release.newBuilder()
                        .setTarget(handoff.getPeer())
                        .setFreezeSequence(handoff.getFreezeSequence())
                        .setAdoptSequence(adoptSequence)));
    }

    private void settleHandoff(Handoff handoff) {
        remotes.commitStep(
                handoff.getPeer(),
                Command.newBuilder()
                        .setSettle(Settle.newBuilder()
                                .setSource(source.getPartition())
                                .setFreezeSequence(handoff.getFreezeSequence())
                                .setReleaseSequence(handoff.getReleaseSequence())));
        settledFreezeSequences.put(handoff.getPeer(), handoff.getFreezeSequence());
    }

    private long getSettledFreezeSequence(int target) {
        return settledFreezeSequences.getOrDefault(target, 0L);
    }
}
