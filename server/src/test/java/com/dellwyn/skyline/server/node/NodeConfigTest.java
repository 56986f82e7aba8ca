package com.dellwyn.skyline.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.security.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class NodeConfigTest {
    private static final String WILDCARD =
            "'peer_address': '0.0.0.0:7401', 'advertised_peer_address': '192.0.2.1:7401'";

    @Test
    void defaultsToOneLoopbackNodeWithEveryRole() {
        NodeConfig config = parseConfig("'site': 'east'");

        assertThat(config.toMember().getRolesList()).isEqualTo(Roles.ALL);
        assertThat(config.toMember().getUrl()).isEqualTo("http://127.0.0.1:7400");
        assertThat(config.getSettings().getSeedsMap()).isEqualTo(Map.of(7, "127.0.0.1:7401"));
        assertThat(config.getDataDirectory()).isEqualTo(Path.of("/etc/skyline/data"));
        assertThatCode(config::checkExposure).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @CsvSource({
        "other/node-key.pem, node-key.pem, node-key.pem does not match the certificate",
        "other/ca.pem, ca.pem, node.pem is not valid under the authority",
        "own/client.pem own/client-key.pem, node.pem node-key.pem, has the subject 'CN=Skyline client'",
        "own/read.token, node-key.pem, cannot read the key",
        "own/read.token, node.pem, cannot read the key",
        "own/read.token, ca.pem, cannot read the certificate"
    })
    void refusesTlsFilesThatDoNotFitEachOther(String sources, String targets, String message, @TempDir Path directory)
            throws IOException {
        Path securityDirectory = directory.resolve("own");
        Credentials.create(securityDirectory, List.of());
        Credentials.create(directory.resolve("other"), List.of());
        Iterator<String> targetNames = List.of(targets.split(" ")).iterator();
        for (String source : List.of(sources.split(" "))) {
            Files.write(securityDirectory.resolve(targetNames.next()), Files.readAllBytes(directory.resolve(source)));
        }

        assertThatThrownBy(parseConfig("'security_dir': '%s'".formatted(securityDirectory))::loadSecurityDirectory)
                .isInstanceOf(ConfigException.class)
                .hasMessageContainingAll("security_dir is", message);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "'audience': 'a', 'jwks_file': 'f' | jwt.issuer is required",
                "'issuer': 'i', 'jwks_file': 'f' | jwt.audience is required",
                "'issuer': 'i', 'audience': 'a' | jwt.jwks_url or jwt.jwks_file is required",
                "'issuer': 'i', 'audience': 'a', 'jwks_url': 'http://login.example/keys' | must be an https URL",
                "'issuer': 'i', 'audience': 'a', 'jwks_url': 'http://localhost.example/keys' | must be an https URL",
                "'issuer': 'i', 'audience': 'a', 'jwks_file': 'f', 'ca_file': 'c' | needs an https jwt.jwks_url",
                "'issuer': 'i', 'audience': 'a', 'jwks_file': 'f', 'jwks_url': 'https://a.example' | oneof"
            })
    void refusesIncompleteOrUnsafeJwtSettings(String fields, String message) {
        assertThatThrownBy(() -> parseConfig("'jwt': {%s}".formatted(fields)))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining(message);
    }

    @Test
    void keepsTheOtherPolicyDefaults() {
        var policy =
                parseConfig("'policy': {'zone_truck_limit': 500}").getSettings().getPolicy();

        assertThat(policy.getZoneTruckLimit()).isEqualTo(500);
        assertThat(policy.getReplacementDelaySeconds()).isEqualTo(120);
    }

    @Test
    void requiresSecurityOrConsentBeyondLoopback() {
        assertThat(parseConfig(WILDCARD).toMember().getMachine()).isEqualTo("192.0.2.1");
        assertThatThrownBy(parseConfig(WILDCARD)::checkExposure)
                .hasMessageContaining("peer_address is 0.0.0.0:7401, which is beyond loopback");
        assertThatCode(parseConfig(WILDCARD + ", 'insecure': true")::checkExposure)
                .doesNotThrowAnyException();
        assertThatCode(parseConfig(WILDCARD + ", 'security_dir': 'tls'")::checkExposure)
                .doesNotThrowAnyException();
    }

    @Test
    void namesAMissingSecurityFile(@TempDir Path directory) throws IOException {
        Credentials.create(directory, List.of());
        NodeConfig config = parseConfig("'security_dir': '%s'".formatted(directory));
        assertThatCode(config::loadSecurityDirectory).doesNotThrowAnyException();

        Files.delete(directory.resolve("node-key.pem"));

        assertThatThrownBy(config::loadSecurityDirectory)
                .isInstanceOf(ConfigException.class)
                .hasMessageContainingAll("security_dir", "node-key.pem is missing");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        'partitions': 3                 | Cannot find field: partitions
        'partition_count': 0            | partition_count is 0, but must be from 1 to 4096
        'roles': ['router']             | roles contains 'router'
        'peer_address': '127.0.0.1'     | peer_address: address '127.0.0.1' must have the form host:port
        'seeds': {'1': '127.0.0.1:0'}   | seeds.1: address
        'public_address': '0.0.0.0:80'  | advertised_public_address is required
        'cluster_name': 'a b'           | cluster_name is 'a b'
        'allowed_origins': ['*']        | allowed_origins contains '*'
        """)
    void namesTheInvalidField(String fields, String expectedMessage) {
        assertThatThrownBy(() -> parseConfig(fields))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining(expectedMessage);
    }

    private static NodeConfig parseConfig(String fields) {
        String json = ("{'node_id': 7, 'data_dir': 'data', " + fields + "}").replace('\'', '"');
        return new NodeConfig(NodeConfig.parseSettings(json, "node.json"), Path.of("/etc/skyline"));
    }
}
