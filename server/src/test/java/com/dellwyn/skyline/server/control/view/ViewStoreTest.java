package com.dellwyn.skyline.server.control.view;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.control.plan.Planner;
import com.dellwyn.skyline.server.fuzz.Fuzz;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ViewStoreTest {
    private static final ClusterState STATE = Planner.createInitialState(
                    "test",
                    List.of(Member.newBuilder()
                            .setNodeId(1)
                            .addAllRoles(Roles.ALL)
                            .build()),
                    List.of(1),
                    4)
            .orElseThrow();

    @TempDir
    Path directory;

    @BeforeEach
    void saveState() {
        ViewStore store = new ViewStore(directory, 1, 4);
        store.publishState(STATE);
        store.saveState();
    }

    @Test
    void restoresTheSavedState() {
        assertThat(new ViewStore(directory, 1, 4).get().getState()).isEqualTo(STATE);
    }

    @Test
    void corruptFileGivesTheSavedStateOrNoneAndKeepsTheClusterId() {
        Fuzz.runSeeds(100, random -> {
            Path file = directory.resolve(random.nextInt(4) == 0 ? "cluster-id" : "cluster-state.gz");
            byte[] intact = Files.readAllBytes(file);
            Files.write(file, Fuzz.corruptBytes(intact, random));

            ViewStore store = new ViewStore(directory, 1, 4);

            assertThat(store.get().getState())
                    .isIn(STATE, StateView.createEmpty(4).getState());
            assertThat(store.getClusterId()).isEqualTo(STATE.getClusterId());
            Files.write(file, intact);
        });
    }

    @Test
    void ignoresACorruptFile() throws IOException {
        Path file = directory.resolve("cluster-state.gz");
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length / 2] ^= 1;
        Files.write(file, bytes);

        assertThat(new ViewStore(directory, 1, 4).get().getVersion()).isZero();
    }

    @Test
    void refusesAnotherNodeIdOrPartitionCount() {
        assertThatThrownBy(() -> new ViewStore(directory, 2, 4)).hasMessageContaining("belongs to node 1");
        assertThatThrownBy(() -> new ViewStore(directory, 1, 5))
                .hasMessage("partition_count is 5, but the cluster was created with 4");
    }
}
