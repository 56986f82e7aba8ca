package com.dellwyn.skyline.server.gateway.watch;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Pickup;
import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.server.fuzz.Fuzz;
import com.dellwyn.skyline.server.proto.ResumeToken;
import io.grpc.StatusRuntimeException;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class ResumeTokensTest {
    @Test
    void parsesWhatItFormats() {
        Fuzz.runSeeds(2_000, random -> {
            ResumeToken token = createToken(random);
            assertThat(ResumeTokens.parseToken(ResumeTokens.formatToken(token))).isEqualTo(token);
        });
    }

    @Test
    void ignoresATokenOfAnotherVersion() {
        ResumeToken token =
                createToken(new Random(1)).toBuilder().setFormatVersion(2).build();

        assertThat(ResumeTokens.parseToken(ResumeTokens.formatToken(token))).isNull();
    }

    /** A token that parses is only a key: the coordinator compares its spec with validated ones, and never evaluates it. */
    @Test
    void corruptTextIsRefusedOrNamesAValidShard() {
        Fuzz.runSeeds(50_000, random -> {
            ResumeToken original = createToken(random);
            String text = random.nextBoolean()
                    ? Base64.getUrlEncoder().encodeToString(Fuzz.corruptBytes(original.toByteArray(), random))
                    : new String(
                            Fuzz.corruptBytes(
                                    ResumeTokens.formatToken(original).getBytes(StandardCharsets.UTF_8), random),
                            StandardCharsets.UTF_8);
            try {
                ResumeToken token = ResumeTokens.parseToken(text);
                assertThat(token == null || token.getShardHash() >= 0).isTrue();
            } catch (StatusRuntimeException e) {
                assertThat(e).hasMessageStartingWith("INVALID_ARGUMENT: resume.token ");
            }
        });
    }

    private static ResumeToken createToken(Random random) {
        Subscribe.Builder request = Subscribe.newBuilder()
                .setPickup(
                        Pickup.newBuilder().setLat(random.nextDouble(-90, 90)).setLon(random.nextDouble(-180, 180)))
                .setThreshold(random.nextDouble(1e-6, 1))
                .setIncludeDetails(random.nextBoolean());
        if (random.nextBoolean()) {
            request.setMaxDistanceMiles(random.nextDouble(100_000))
                    .setMaxPricePerMile(random.nextDouble(1000))
                    .setMinRating(random.nextDouble(5))
                    .setMinHoursLeft(random.nextDouble(100))
                    .setEquipment("e".repeat(random.nextInt(33)));
        }
        return ResumeTokens.createToken(QueryDefinition.parse(request.build()), random.nextInt(Integer.MAX_VALUE));
    }
}
