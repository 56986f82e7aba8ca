import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.client.AnswerSnapshot;
import com.dellwyn.skyline.client.SkylineClient;
import com.dellwyn.skyline.client.StandingQuery;
import com.dellwyn.skyline.client.Watcher;
import java.time.Duration;
import java.util.List;

/**
 * Adds a truck, watches a pickup in Dallas, and moves the pickup.
 *
 * <p>Usage, in the distribution: java -cp 'lib/*' examples/Dispatch.java URL...
 */
public class Dispatch {
    public static void main(String[] urls) throws Exception {
        Duration timeout = Duration.ofSeconds(60);
        try (SkylineClient client = new SkylineClient(urls);
                Watcher watcher = client.openWatcher()) {
            StandingQuery query = watcher.subscribe(SkylineRequest.newBuilder()
                    .setPickup(SkylineClient.createPickup(32.78, -96.80))
                    .setThreshold(0.3)
                    .build());

            Update truck = Update.newBuilder()
                    .setTruckId("java-1")
                    .setPricePerMile(2.25)
                    .setRating(4.9)
                    .setHoursLeft(10)
                    .addFixes(Fix.newBuilder().setLat(32.80).setLon(-96.81))
                    .build();
            UpdateResult result = client.applyUpdates(List.of(truck)).get(0);
            if (result.hasError()) {
                throw new IllegalStateException(result.getError().getMessage());
            }
            printAnswer(query.awaitAnswer(
                    answer -> answer.cut().get(result.getPartition()) >= result.getSequence(), timeout));

            int revision = query.move(SkylineClient.createPickup(32.75, -97.33));
            printAnswer(query.awaitAnswer(answer -> answer.revision() == revision, timeout));
        }
    }

    private static void printAnswer(AnswerSnapshot answer) {
        System.out.println("revision " + answer.revision() + ": " + answer.members().keySet());
    }
}
