import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.bench.workload.FleetGenerator;
import com.dellwyn.skyline.bench.workload.Workload;
import com.dellwyn.skyline.bench.workload.WorkloadKind;
import com.dellwyn.skyline.client.SkylineClient;
import com.dellwyn.skyline.client.UpdateWriter;
import java.net.URI;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * Sends the updates of {@code anticorrelated} to a cluster without queries, open-loop, and prints the cost of the write path
 * every 10 s. Arguments: the gateways' URLs, the scale of the fleet, updates per second, and seconds.
 */
public final class WritePathBenchmark {
    private static final int REPORT_INTERVAL_S = 10;
    private static final List<String> METRIC_NAMES = List.of(
            "skyline_process_cpu_seconds_total", "skyline_router_redirects_total", "skyline_peer_messages_total");

    public static void main(String[] arguments) throws Exception {
        String[] urls = arguments[0].split(",");
        FleetGenerator fleet =
                new FleetGenerator(new Workload(WorkloadKind.ANTICORRELATED, Double.parseDouble(arguments[1]), 1));
        long rate = Long.parseLong(arguments[2]);
        Recorder delaysUs = new Recorder(2);
        LongAdder failureCount = new LongAdder();
        try (SkylineClient client = new SkylineClient(urls);
                UpdateWriter writer = client.openWriter()) {
            for (int index = 0; index < fleet.getTruckCount(); index++) {
                writer.submit(addTime(fleet.createFullUpdate(index)), () -> {}, _ -> {});
            }
            writer.flush();
            for (int elapsedS = 0; elapsedS < Integer.parseInt(arguments[3]); elapsedS += REPORT_INTERVAL_S) {
                double[] before = sumMetrics(urls);
                long startNs = System.nanoTime();
                for (long index = 0; index < rate * REPORT_INTERVAL_S; index++) {
                    long dueNs = startNs + index * 1_000_000_000 / rate;
                    while (System.nanoTime() < dueNs) {
                        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
                    }
                    writer.submit(addTime(fleet.createNextUpdate()), () -> {}, result -> {
                        delaysUs.recordValue((System.nanoTime() - dueNs) / 1_000);
                        failureCount.add(result.hasError() ? 1 : 0);
                    });
                }
                double[] after = sumMetrics(urls);
                double durationS = (System.nanoTime() - startNs) / 1e9;
                Histogram delays = delaysUs.getIntervalHistogram();
                System.out.printf(
                        "ack p50 %.1f p99 %.1f max %.0f ms | cores %.2f | redirects %.3f%% | peer messages %.0f/s | failed %d%n",
                        delays.getValueAtPercentile(50) / 1e3,
                        delays.getValueAtPercentile(99) / 1e3,
                        delays.getMaxValue() / 1e3,
                        (after[0] - before[0]) / durationS,
                        100 * (after[1] - before[1]) / (rate * REPORT_INTERVAL_S),
                        (after[2] - before[2]) / durationS,
                        failureCount.sum());
            }
        }
    }

    private static Update addTime(Update update) {
        return update.toBuilder().setObservedAtMs(System.currentTimeMillis()).build();
    }

    private static double[] sumMetrics(String[] urls) throws Exception {
        double[] sums = new double[METRIC_NAMES.size()];
        for (String url : urls) {
            try (var input = URI.create(url + "/metrics").toURL().openStream()) {
                for (String line : new String(input.readAllBytes()).split("\n")) {
                    int index = METRIC_NAMES.indexOf(line.split("[{ ]", 2)[0]);
                    if (index >= 0) {
                        sums[index] += Double.parseDouble(line.substring(line.lastIndexOf(' ')));
                    }
                }
            }
        }
        return sums;
    }
}
