package com.dellwyn.skyline.engine.candidate;

import com.dellwyn.skyline.engine.certificate.Certificate;
import com.dellwyn.skyline.engine.certificate.CertifiedFleet;
import com.dellwyn.skyline.engine.certificate.Events;
import com.dellwyn.skyline.engine.certificate.Parallelism;
import com.dellwyn.skyline.engine.certificate.Scope;
import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.index.TruckTable;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.engine.storage.TruckStore;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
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
    private final TruckTable table;
    private final BitSet isChanged = new BitSet();
    private final BitSet reachesSeveralZones = new BitSet();
    private int sweepSlot;
    private double sweepCredit;

    LocalPruner(Key key, TruckStore trucks, Parallelism parallelism) {
        this.key = key;
        fleet = new CertifiedFleet(new Scope.Everywhere(key.includesAntipode()), parallelism);
        table = fleet.getTrucks();
        byte[] buffer = new byte[Candidate.MAX_BYTE_COUNT];
        for (int slot = 0; slot < trucks.getSlotLimit(); slot++) {
            putTruck(slot, trucks.contains(slot) ? trucks.readTruck(slot, buffer) : null);
        }
        sweepCredit = 0;
        fleet.recertify(Collections.nCopies(CertifiedFleet.MAX_WORKER_COUNT, NONE), false);
        isChanged.clear();
    }

    void putTruck(int slot, byte @Nullable [] truck) {
        boolean wasPresent = table.contains(slot);
        if (truck != null && (key.equipment().isEmpty() || key.equipment().equals(TruckRecord.getEquipment(truck)))) {
            fleet.put(slot, truck);
            isChanged.set(slot);
            sweepCredit += wasPresent ? SWEEP_PER_CHANGE : SWEEP_PER_INSERTION;
        } else if (wasPresent) {
            fleet.put(slot, null);
        }
    }

    /** Brings the streams up to date with the trucks. */
    void recertify() {
        fleet.recertify(List.of(this), false);
        isChanged.clear();
        for (sweepCredit = Math.min(sweepCredit, table.getSlotLimit()); sweepCredit >= 1; sweepCredit--) {
            sweepSlot = (sweepSlot + 1) % table.getSlotLimit();
            if (reachesSeveralZones.get(sweepSlot)) {
                fleet.tightenCertificate(sweepSlot, this);
            }
        }
    }

    /** Adds a stream and writes its snapshot. The fleet must be between batches. */
    void addStream(CandidateStream stream) {
        streams.add(stream);
        Certificate certificate = new Certificate();
        for (int slot = table.findNextSlot(0); slot >= 0; slot = table.findNextSlot(slot + 1)) {
            fleet.getCertificates().load(slot, certificate);
            if (certificate.getReach() >= 1) {
                reachesSeveralZones.set(slot);
            }
            if (mayReach(certificate, table.getBall(slot), stream)) {
                stream.updateSlot(slot, table, true);
            }
        }
    }

    @Override
    public void onReplaced(int slot, @Nullable Certificate before, @Nullable Certificate after) {
        if (after == null) {
            streams.forEach(stream -> stream.dropSlot(slot));
            reachesSeveralZones.clear(slot);
            return;
        }
        Ball ball = table.getBall(slot);
        int zoneCount = 0;
        for (CandidateStream stream : streams) {
            if (mayReach(after, ball, stream)) {
                stream.updateSlot(slot, table, isChanged.get(slot));
                zoneCount++;
            } else if (before != null && (before.mayLieWithinReach(stream.area) || stream.hasAntipodalTrucks)) {
                // The cheap test spares most trucks a cache miss per stream.
                stream.dropSlot(slot);
            }
        }
        reachesSeveralZones.set(slot, zoneCount > 1 || after.getReach() >= 1);
    }

    @Override
    public void onRivalsChanged(int slot, Certificate before, Certificate after, Events events) {
        if (events.isRebuilt() && !(before.isClosed() && after.isClosed())) {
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
