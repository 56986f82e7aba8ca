package com.dellwyn.skyline.engine.candidate;

import com.dellwyn.skyline.engine.certificate.Certificate;
import com.dellwyn.skyline.engine.certificate.CertifiedFleet;
import com.dellwyn.skyline.engine.certificate.Events;
import com.dellwyn.skyline.engine.certificate.Parallelism;
import com.dellwyn.skyline.engine.certificate.Scope;
import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.TruckRecord;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Ships each truck of one equipment type to the zones for which it has no witness in its own partition. */
final class LocalPruner implements CertifiedFleet.Listener {
    /** What makes two zones able to share a pruner. An empty equipment stands for all trucks. */
    record Key(String equipment, boolean includesAntipode) {}

    /**
     * A new witness fires no event, since a loose bound is only wasteful. A sweep tightens the bounds instead, by this
     * many slots per changed and per inserted truck.
     */
    private static final double SWEEP_PER_CHANGE = 0.25;

    private static final double SWEEP_PER_INSERTION = 4;

    final CertifiedFleet fleet;
    final List<CandidateStream> streams = new ArrayList<>();
    private final Key key;
    private final BitSet reachesSeveralZones = new BitSet();
    private int sweepSlot;
    private double sweepCredit;

    LocalPruner(Key key, byte[] @Nullable [] trucks, Parallelism parallelism) {
        this.key = key;
        fleet = new CertifiedFleet(new Scope.Everywhere(key.includesAntipode()), parallelism);
        for (int slot = 0; slot < trucks.length; slot++) {
            putTruck(slot, trucks[slot]);
        }
        sweepCredit = 0;
        recertify();
    }

    void putTruck(int slot, byte @Nullable [] truck) {
        boolean wasPresent = fleet.getTruck(slot) != null;
        if (truck != null && (key.equipment().isEmpty() || key.equipment().equals(TruckRecord.getEquipment(truck)))) {
            fleet.put(slot, truck);
            sweepCredit += wasPresent ? SWEEP_PER_CHANGE : SWEEP_PER_INSERTION;
        } else if (wasPresent) {
            fleet.put(slot, null);
        }
    }

    /** Brings the streams up to date with the trucks. */
    void recertify() {
        fleet.recertify(List.of(this), false);
        fleet.endBatch();
        for (sweepCredit = Math.min(sweepCredit, fleet.getSlotLimit()); sweepCredit >= 1; sweepCredit--) {
            sweepSlot = (sweepSlot + 1) % fleet.getSlotLimit();
            if (reachesSeveralZones.get(sweepSlot)) {
                fleet.tightenCertificate(sweepSlot, this);
            }
        }
    }

    /** Adds a stream and writes its snapshot. The fleet must be between batches. */
    void addStream(CandidateStream stream) {
        streams.add(stream);
        Certificate certificate = new Certificate();
        for (int slot = 0; slot < fleet.getSlotLimit(); slot++) {
            byte[] truck = fleet.getTruck(slot);
            if (truck != null) {
                fleet.loadCertificate(slot, certificate);
                if (mayReach(certificate, Candidate.getBall(truck), stream)) {
                    stream.updateSlot(slot, truck, true);
                }
            }
        }
    }

    @Override
    public void onReplaced(int slot, @Nullable Certificate before, @Nullable Certificate after) {
        byte[] truck = fleet.getTruck(slot);
        if (truck == null || after == null) {
            streams.forEach(stream -> stream.updateSlot(slot, null, true));
            reachesSeveralZones.clear(slot);
            return;
        }
        Ball ball = Candidate.getBall(truck);
        boolean isTruckChanged = truck != fleet.getPreviousTruck(slot);
        int zoneCount = 0;
        for (CandidateStream stream : streams) {
            boolean reaches = mayReach(after, ball, stream);
            // The cheap test spares most trucks a cache miss per stream.
            if (reaches || (before != null && (before.mayLieWithinReach(stream.area) || stream.hasAntipodalTrucks))) {
                stream.updateSlot(slot, reaches ? truck : null, isTruckChanged);
            }
            zoneCount += reaches ? 1 : 0;
        }
        reachesSeveralZones.set(slot, zoneCount > 1 || after.getReach() >= 1);
    }

    @Override
    public void onRivalsChanged(int slot, Certificate before, Certificate after, Events events, boolean isRebuilt) {
        if (isRebuilt && !(before.isClosed() && after.isClosed())) {
            onReplaced(slot, before, after);
        }
    }

    private boolean mayReach(Certificate certificate, Ball ball, CandidateStream stream) {
        if (!key.includesAntipode() && stream.area.isNearAntipode(ball)) {
            stream.hasAntipodalTrucks = true;
            return true;
        }
        return certificate.mayReach(stream.area);
    }
}
