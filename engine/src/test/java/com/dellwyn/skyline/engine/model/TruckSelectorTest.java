package com.dellwyn.skyline.engine.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class TruckSelectorTest {
    @Test
    void onlyTagsAndCarriersAreListTerms() {
        assertThat(List.of("", new TruckSelector("dry_van", List.of(), null, List.of()).getText()))
                .noneMatch(TruckSelector::hasListTerms);
        assertThat(List.of(
                        new TruckSelector("dry_van", List.of("hazmat"), null, List.of()).getText(),
                        new TruckSelector("", List.of(), List.of(), List.of()).getText(),
                        new TruckSelector("", List.of(), null, List.of("acme")).getText(),
                        TruckSelector.WHOLE_FACE_PREFIX))
                .allMatch(TruckSelector::hasListTerms);
    }
}
