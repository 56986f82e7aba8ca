package com.dellwyn.skyline.server.gateway.watch;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.gateway.watch.OpeningWindow.Priority;
import com.dellwyn.skyline.server.proto.ZoneKey;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OpeningWindowTest {
    private final OpeningWindow window = new OpeningWindow(ZoneKey.getDefaultInstance());

    @ParameterizedTest
    @CsvSource({"1000000, 16", "65000, 64", "10, 256"})
    void admitsMoreOpeningsForSmallerAnswers(int answerByteCount, int expectedCount) {
        addOpenings(1_000, Priority.BULK);
        List<Opening> firstOpenings = admitAll();
        assertThat(firstOpenings).hasSize(16);

        firstOpenings.forEach(opening -> window.onAnswered(opening, answerByteCount));

        assertThat(admitAll()).hasSize(expectedCount);
    }

    @Test
    void hasSpareCapacityOnlyWhileFewOpeningsWait() {
        List<Opening> openings = addOpenings(2, Priority.BULK);
        assertThat(window.hasSpareCapacity()).isFalse();
        assertThat(admitAll()).hasSize(2);
        assertThat(window.hasSpareCapacity()).isFalse();

        window.onAnswered(openings.getFirst(), 1_000_000);

        assertThat(window.hasSpareCapacity()).isTrue();
    }

    @SuppressWarnings("NullAway") // A window uses only the identity of its openings.
    private List<Opening> addOpenings(int count, Priority priority) {
        List<Opening> openings = Stream.generate(() -> new Opening(0, null, null, window))
                .limit(count)
                .toList();
        openings.forEach(opening -> window.enqueue(opening, priority));
        return openings;
    }

    private List<Opening> admitAll() {
        return Stream.generate(() -> window.admitNext(0))
                .takeWhile(Objects::nonNull)
                .toList();
    }
}
