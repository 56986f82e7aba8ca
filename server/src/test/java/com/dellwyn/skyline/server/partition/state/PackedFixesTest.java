package com.dellwyn.skyline.server.partition.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.SplittableRandom;
import java.util.function.DoubleSupplier;
import org.junit.jupiter.api.Test;

final class PackedFixesTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void everyCloudKeepsItsBits() {
        DoubleSupplier[] weightSources = {
            () -> 1,
            () -> random.nextInt(1, 101) / 100.0,
            () -> random.nextInt(65_530, 65_540) / 1_000.0,
            () -> Math.pow(10, random.nextDouble(-12, 12)),
        };
        for (int round = 0; round < 20_000; round++) {
            ByteString fixes = createFixes(
                    random.nextInt(1, 33), 1L << random.nextInt(33), weightSources[round % weightSources.length]);
            ByteString packed = PackedFixes.packFixes(fixes);
            PackedFixes.checkFixes(packed);
            byte[] record = new byte[3 + fixes.size()];

            PackedFixes.unpackFixes(packed, record, 3);

            assertThat(ByteString.copyFrom(record).substring(3)).isEqualTo(fixes);
        }
    }

    @Test
    void narrowCloudTakesUnderHalfOfItsBytes() {
        assertThat(PackedFixes.packFixes(createFixes(6, 20_000, () -> 0.35)).size())
                .isEqualTo(42);
        assertThat(PackedFixes.packFixes(createFixes(6, 20_000, () -> 1)).size())
                .isEqualTo(30);
    }

    @Test
    void wrongLengthIsRefused() {
        ByteString packed = PackedFixes.packFixes(createFixes(3, 20_000, () -> 0.5));
        for (int length = 1; length < packed.size(); length++) {
            ByteString truncated = packed.substring(0, length);
            assertThatIllegalArgumentException().isThrownBy(() -> PackedFixes.checkFixes(truncated));
        }
    }

    private ByteString createFixes(int count, long extent, DoubleSupplier weights) {
        ByteBuffer fixes = ByteBuffer.allocate(count * Rows.FIX_BYTES).order(ByteOrder.LITTLE_ENDIAN);
        int lat = random.nextInt();
        int lon = random.nextInt();
        while (fixes.hasRemaining()) {
            fixes.putInt(lat + (int) random.nextLong(extent + 1))
                    .putInt(lon - (int) random.nextLong(extent + 1))
                    .putDouble(weights.getAsDouble());
        }
        return ByteString.copyFrom(fixes.array());
    }
}
