package com.dellwyn.skyline.server.launch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.client.ClientOptions;
import com.dellwyn.skyline.client.SkylineClient;
import com.dellwyn.skyline.server.security.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SecureClusterTest {
    @TempDir
    Path directory;

    @Test
    void servesOverTlsAndEnforcesAccessLevels() throws IOException {
        Credentials.create(directory.resolve("security"), List.of());
        try (ClusterFixture fixture = new ClusterFixture(directory, 1)) {
            fixture.cluster.updateSettings(1, settings -> settings.setSecurityDir("security"));
            fixture.cluster.startStoppedNodes();
            String url = fixture.cluster.getNode(1).url();
            Update removal = Update.newBuilder().setTruckId("a").setRemove(true).build();
            try (SkylineClient writer = openClient(url, "write");
                    SkylineClient reader = openClient(url, "read");
                    ContinuousLoad load = new ContinuousLoad(writer)) {
                load.verifyAnswer();

                assertThat(url).startsWith("https://");
                assertThat(reader.getTruck("truck-0")).isPresent();
                assertThat(reader.applyUpdates(List.of(removal))
                                .getFirst()
                                .getError()
                                .getCode())
                        .isEqualTo("PERMISSION_DENIED");
                assertThatThrownBy(() -> writer.drainNode(1)).hasMessageContaining("PERMISSION_DENIED");
            }
        }
    }

    private SkylineClient openClient(String url, String level) throws IOException {
        return new SkylineClient(new ClientOptions(List.of(url))
                .setTimeout(ClusterFixture.TIMEOUT)
                .setCaCertificate(directory.resolve("security/ca.pem"))
                .setToken(Files.readString(directory.resolve("security/" + level + ".token"))
                        .strip()));
    }
}
