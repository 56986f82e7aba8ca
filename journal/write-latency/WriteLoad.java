import com.dellwyn.skyline.bench.workload.*;
import com.dellwyn.skyline.client.*;
import java.net.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.*;

/**
 * Sends the updates of the realtime workload, open-loop, through TCP proxies that also carry the nodes' peer traffic.
 * Arguments: BASE_PORT CLUSTER_SIZE SCALE, then one step each as SECONDS:RATE:ROUND_TRIP_MS:SLOW_GATEWAY_KB_PER_SECOND.
 * Nodes from 3 on are gateways. The last step field limits the uploads to node 3, or is 0.
 */
class WriteLoad {
    record Chunk(long dueNanos, byte[] bytes) {}

    static volatile long delayNanos;
    static volatile long slowBytesPerSecond;

    static void copyDelayed(Socket source, Socket target, boolean isLimited) {
        var chunks = new LinkedBlockingQueue<Chunk>();
        Thread.startVirtualThread(() -> {
            byte[] buffer = new byte[1 << 16];
            try {
                for (int count; (count = source.getInputStream().read(buffer)) > 0; ) {
                    chunks.add(new Chunk(System.nanoTime() + delayNanos, Arrays.copyOf(buffer, count)));
                    long limit = slowBytesPerSecond;
                    if (isLimited && limit > 0) Thread.sleep(count * 1000L / limit);
                }
            } catch (Exception _) {
            }
            chunks.add(new Chunk(0, null));
        });
        Thread.startVirtualThread(() -> {
            try (target) {
                target.setTcpNoDelay(true);
                for (Chunk chunk; (chunk = chunks.take()).bytes != null; ) {
                    TimeUnit.NANOSECONDS.sleep(chunk.dueNanos - System.nanoTime());
                    target.getOutputStream().write(chunk.bytes);
                }
            } catch (Exception _) {
            }
        });
    }

    static void startProxy(int port, boolean isLimited) throws Exception {
        var server = new ServerSocket(port + 100, 100, InetAddress.getLoopbackAddress());
        Thread.startVirtualThread(() -> {
            while (true) {
                try {
                    Socket client = server.accept();
                    try {
                        Socket node = new Socket(InetAddress.getLoopbackAddress(), port);
                        copyDelayed(client, node, isLimited);
                        copyDelayed(node, client, false);
                    } catch (ConnectException _) {
                        client.close();
                    }
                } catch (Exception _) {
                }
            }
        });
    }

    static Object readField(Object owner, String name) throws Exception {
        var field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field.get(owner);
    }

    public static void main(String[] arguments) throws Exception {
        int basePort = Integer.parseInt(arguments[0]);
        List<String> urls = new ArrayList<>();
        for (int index = 0; index < Integer.parseInt(arguments[1]); index++) {
            startProxy(basePort + 2 * index, index == 3);
            startProxy(basePort + 2 * index + 1, false);
            if (index >= 3) urls.add("http://127.0.0.1:" + (basePort + 2 * index + 100));
        }
        var generator = new FleetGenerator(new Workload(WorkloadKind.REALTIME, Double.parseDouble(arguments[2]), 5));
        var options = new ClientOptions(urls).setTimeout(java.time.Duration.ofSeconds(120));
        try (var loader = new SkylineClient(options); UpdateWriter writer = loader.openWriter()) {
            for (int index = 0; index < generator.getTruckCount(); index++) writer.submit(generator.createFullUpdate(index));
        }
        System.out.println("loaded");
        UpdateWriter writer = new SkylineClient(options).openWriter();
        var recorder = new Recorder(3);
        var failureCount = new AtomicLong();
        for (String step : List.of(arguments).subList(3, arguments.length)) {
            long[] fields = Arrays.stream(step.split(":")).mapToLong(Long::parseLong).toArray();
            delayNanos = fields[2] * 500_000;
            slowBytesPerSecond = fields[3] * 1000;
            long startNanos = System.nanoTime();
            long reportNanos = startNanos;
            for (long index = 0, scheduled = startNanos; System.nanoTime() < startNanos + fields[0] * 1_000_000_000L + 1_000_000; scheduled = startNanos + ++index * 1_000_000_000L / fields[1]) {
                if (scheduled > System.nanoTime()) LockSupport.parkNanos(1_000_000);
                long scheduledNanos = scheduled;
                writer.submit(generator.createNextUpdate(), () -> {}, result -> {
                    recorder.recordValue(Math.max(0, System.nanoTime() - scheduledNanos) / 1_000_000);
                    if (result.hasError()) failureCount.incrementAndGet();
                });
                if (System.nanoTime() - reportNanos >= 4_999_000_000L) {
                    Histogram acks = recorder.getIntervalHistogram();
                    Object window = readField(writer, "window");
                    System.out.printf("%s: %.0f/s, ack p50 %d p99 %d max %d ms, %d failed; window %s, in flight %s in %s requests, queued %d%n",
                            step, acks.getTotalCount() * 1e9 / (System.nanoTime() - reportNanos), acks.getValueAtPercentile(50),
                            acks.getValueAtPercentile(99), acks.getMaxValue(), failureCount.get(), readField(window, "maxUpdateCount"),
                            readField(window, "inFlightUpdateCount"), readField(writer, "inFlightBatchCount"),
                            ((Collection<?>) readField(writer, "readyQueues")).size());
                    reportNanos = System.nanoTime();
                }
            }
        }
        System.exit(0);
    }
}
