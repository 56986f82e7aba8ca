package com.dellwyn.skyline.connectors.kafka;

import java.util.*;

/**
 * Delivers short topics with timestamps near the sink's boundaries. Writes arrive in any order, also those of a dead task, and a task
 * restarts from any offset that was committable. The truck must end, without going back, as it does without a restart.
 */
public class SinkFuzz {
    static final long[] STEPS_MS = {0, 0, 0, 1, 2, -1, 50, -50, 1000, -1000, -1999, -2000, -2001, -2100, -3000, 2000, 2100, 2200, 2300, 3000, 10_000, 300_000};
    static final long NOW_MS = 100_000_000;

    record Write(PartitionProgress progress, PartitionProgress.Entry entry, int offset, long timeMs) {}

    public static void main(String[] arguments) {
        Map<String, Integer> counts = new TreeMap<>();
        Map<String, String> shortestTraces = new TreeMap<>();
        for (int seed = 0; seed < Integer.parseInt(arguments[0]); seed++) {
            StringBuilder trace = new StringBuilder();
            String outcome = deliverTopic(new Random(seed), trace);
            counts.merge(outcome, 1, Integer::sum);
            shortestTraces.merge(outcome, trace.toString(), (a, b) -> a.length() <= b.length() ? a : b);
        }
        counts.forEach((outcome, count) -> System.out.println(count + " " + outcome + ":" + shortestTraces.get(outcome)));
    }

    static String deliverTopic(Random random, StringBuilder trace) {
        int recordCount = random.nextInt(3, 25);
        long[] timestampsMs = new long[recordCount], expectedMs = new long[recordCount];
        String[] truckIds = new String[recordCount];
        PartitionProgress progress = new PartitionProgress();
        long highestMs = 0;
        boolean isOrdered = true;
        for (int offset = 0; offset < recordCount; offset++) {
            int baseOffset = random.nextBoolean() ? offset - 1 : random.nextInt(offset + 1) - 1;
            timestampsMs[offset] = baseOffset < 0 ? 1_000_000 : timestampsMs[baseOffset] + STEPS_MS[random.nextInt(STEPS_MS.length)];
            truckIds[offset] = random.nextInt(4) > 0 ? "A" : "B" + offset;
            isOrdered &= timestampsMs[offset] >= highestMs - 2000;
            highestMs = Math.max(highestMs, timestampsMs[offset]);
            expectedMs[offset] = progress.addRecord(offset, timestampsMs[offset], NOW_MS).assignTimeMs(truckIds[offset]);
            trace.append(' ').append(truckIds[offset].charAt(0)).append(timestampsMs[offset] - 1_000_000).append("->").append(expectedMs[offset] - 1_000_000);
            for (int earlier = 0; earlier < offset; earlier++) {
                if (truckIds[earlier].equals(truckIds[offset]) && expectedMs[earlier] >= expectedMs[offset]
                        && (isOrdered || timestampsMs[earlier] <= timestampsMs[offset])) {
                    return "loss without a restart";
                }
            }
        }
        progress = new PartitionProgress();
        List<Write> inFlight = new ArrayList<>();
        int committedOffset = 0, nextOffset = 0, storedOffset = -1;
        long storedMs = 0;
        while (nextOffset < recordCount || !inFlight.isEmpty()) {
            if (nextOffset < recordCount && (inFlight.isEmpty() || random.nextInt(3) == 0)) {
                var entry = progress.addRecord(nextOffset, timestampsMs[nextOffset], NOW_MS);
                inFlight.add(new Write(progress, entry, nextOffset, entry.assignTimeMs(truckIds[nextOffset++])));
            } else {
                Write write = inFlight.remove(random.nextInt(inFlight.size()));
                if (truckIds[write.offset].equals("A") && write.timeMs > storedMs) {
                    if (storedOffset >= 0 && expectedMs[write.offset] <= expectedMs[storedOffset]) return "the truck goes back";
                    storedMs = write.timeMs;
                    storedOffset = write.offset;
                }
                write.entry.markFinished();
            }
            if (nextOffset > committedOffset && random.nextInt(4) > 0) committedOffset = (int) progress.findRestartOffset();
            if (random.nextInt(12) == 0 && trace.length() < 600) {
                trace.append(" restart ").append(nextOffset).append('>').append(committedOffset);
                progress = new PartitionProgress();
                nextOffset = committedOffset;
                inFlight.removeIf(write -> random.nextBoolean());
            }
        }
        for (int offset = 0; offset < recordCount; offset++) {
            if (truckIds[offset].equals("A") && (storedOffset < 0 || expectedMs[offset] > expectedMs[storedOffset])) return "loss";
        }
        return "pass";
    }
}
