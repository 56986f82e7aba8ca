package com.dellwyn.skyline.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.HoldRequest;
import com.dellwyn.skyline.api.NameList;
import com.dellwyn.skyline.api.ReleaseRequest;
import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.client.ClientOptions;
import com.dellwyn.skyline.client.SkylineClient;
import com.dellwyn.skyline.client.StandingQuery;
import com.dellwyn.skyline.client.Watcher;
import com.dellwyn.skyline.server.launch.LoopbackPorts;
import com.fasterxml.jackson.databind.JsonNode;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Carriers, tags and the subjects of tokens on real processes. */
@ExtendWith(SharedResources.class)
final class CarrierIT {
    private static final String LABELS = "\"carrier_id\":\"Acme\",\"tags\":[\"hazmat\",\"lift_gate\"]";

    @TempDir
    Path directory;

    @Test
    void carrierAndTagsAreInEveryRecordOfTheTruck(TestCluster cluster) throws Exception {
        cluster.removeAllTrucks();
        String truckId = cluster.createIdPrefix() + "T";
        JsonApi gateway = new JsonApi(cluster.getUrls().getFirst());
        JsonNode result =
                gateway.post("/v1/updates", """
                        {"updates": [{"truck_id": "%s", "price_per_mile": 2, "rating": 4, "hours_left": 8, "equipment": "van",
                          "fixes": [{"lat": 41, "lon": -87}], "carrier_id": "Acme", "tags": ["Hazmat", "Lift gate", "HAZMAT"]}]}
                        """.formatted(truckId)).body().at("/results/0");
        Path backup = directory.resolve("backup.jsonl");
        cluster.startCommand("backup --output", backup).awaitSuccess();
        SkylineRequest query =
                TestCluster.createQuery(41, -87, 0.5).setIncludeDetails(true).build();

        assertThat(List.of(
                        gateway.get("/v1/trucks/" + truckId).body(),
                        gateway.get("/v1/partitions/%s/changes?after=%d"
                                        .formatted(
                                                result.get("partition"),
                                                result.get("sequence").asLong() - 1))
                                .body(),
                        gateway.post(
                                        "/v1/skyline",
                                        "{\"pickup\": {\"lat\": 41, \"lon\": -87}, \"threshold\": 0.5, \"include_details\": true}")
                                .body(),
                        cluster.startCommand("export --format jsonl").awaitSuccess(),
                        Files.readString(backup)))
                .allSatisfy(text -> assertThat(text.toString()).contains(LABELS, "\"equipment\":\"van\""));
        try (TestCluster target = new TestCluster(cluster.distribution, 1)) {
            target.startCommand("restore", backup).awaitSuccess();
            assertThat(target.client.querySkyline(query).getTrucksList())
                    .isEqualTo(cluster.client.querySkyline(query).getTrucksList());
        }
        try (Watcher watcher = cluster.client.openWatcher()) {
            StandingQuery standing = watcher.subscribe(query);
            waitForTags(standing, List.of("hazmat", "lift_gate"));
            gateway.post("/v1/updates", "{\"updates\": [{\"truck_id\": \"%s\", \"tags\": []}]}".formatted(truckId));
            waitForTags(standing, List.of());
        }
        assertThat(gateway.get("/v1/trucks/" + truckId).body().toString())
                .contains("Acme")
                .doesNotContain("tags");
    }

    @Test
    void tokenChangesOnlyItsCarriersTrucksAndItsOwnHolds(Distribution distribution) throws Exception {
        ECKey key = new ECKeyGenerator(Curve.P_256).generate();
        Files.writeString(directory.resolve("jwks.json"), new JWKSet(key.toPublicJWK()).toString());
        distribution
                .startSkyline("credentials", "--dir", directory.resolve("secrets"))
                .awaitSuccess();
        Path config = directory.resolve("node.json");
        int publicPort = LoopbackPorts.findFreeRange(2);
        String url = "https://127.0.0.1:" + publicPort;
        Files.writeString(config, """
                {"node_id": 1, "data_dir": "data", "security_dir": "secrets", "partition_count": 2, "heap_mb": 512,
                 "public_address": "127.0.0.1:%d", "peer_address": "127.0.0.1:%d",
                 "jwt": {"issuer": "test", "audience": "skyline", "jwks_file": "jwks.json"}}
                """.formatted(publicPort, publicPort + 1));
        try (Program _ = distribution.startSkyline("node", "--config", config);
                SkylineClient admin = openClient(url, key, "root", "admin");
                SkylineClient acme = openClient(url, key, "acme", "carrier hold");
                SkylineClient other = openClient(url, key, "other", "hold")) {
            distribution
                    .startSkyline("init", "--timeout", "120", "--config", config)
                    .awaitSuccess();
            admin.applyUpdates(List.of(
                    createTruck("own").setCarrierId("acme").build(),
                    createTruck("foreign").setCarrierId("other").build(),
                    createTruck("plain").build(),
                    createPrice("incomplete").setCarrierId("acme").build()));

            assertThat(acme.applyUpdates(
                            List.of(createPrice("own").setAvailable(true).build())))
                    .singleElement()
                    .matches(UpdateResult::getApplied);
            assertThat(acme.applyUpdates(Stream.of(
                                    createPrice("foreign"),
                                    createPrice("plain"),
                                    createPrice("incomplete"),
                                    createPrice("unknown"),
                                    createPrice("own").setRating(5),
                                    createPrice("own").setCarrierId("other"),
                                    createPrice("own").setTags(NameList.getDefaultInstance()),
                                    Update.newBuilder().setTruckId("own").setRemove(true))
                            .map(Update.Builder::build)
                            .toList()))
                    .allMatch(result -> result.getError().getCode().equals("PERMISSION_DENIED"));
            admin.applyUpdates(List.of(
                    Update.newBuilder().setTruckId("own").setCarrierId("other").build()));
            assertThat(acme.applyUpdates(List.of(createPrice("own").build()))
                            .getFirst()
                            .getError()
                            .getCode())
                    .isEqualTo("PERMISSION_DENIED");
            assertThat(admin.getTruck("own").orElseThrow().getVersion()).isEqualTo(3);
            assertThat(admin.getTruck("foreign").orElseThrow().getVersion()).isEqualTo(1);

            ReleaseRequest release =
                    ReleaseRequest.newBuilder().setTruckId("own").setHoldId("a").build();
            acme.holdTruck(
                    HoldRequest.newBuilder().setTruckId("own").setHoldId("a").build());
            assertThatThrownBy(() -> other.releaseHold(release)).hasMessageStartingWith("PERMISSION_DENIED");
            admin.releaseHold(release);
            assertThat(admin.getTruck("own").orElseThrow().getTruck().getHeld()).isFalse();
        }
    }

    private static void waitForTags(StandingQuery query, List<String> expectedTags) throws Exception {
        query.awaitAnswer(
                answer -> answer.members().values().stream()
                        .anyMatch(member ->
                                member.getTruck().getTags().getNamesList().equals(expectedTags)),
                Duration.ofMinutes(1));
    }

    /** The subject is also the token's carrier. */
    private SkylineClient openClient(String url, ECKey key, String subject, String scope) throws JOSEException {
        SignedJWT token = new SignedJWT(
                new JWSHeader(JWSAlgorithm.ES256),
                new JWTClaimsSet.Builder()
                        .issuer("test")
                        .audience("skyline")
                        .subject(subject)
                        .expirationTime(Date.from(Instant.now().plus(Duration.ofHours(1))))
                        .claim("scope", scope)
                        .claim("carrier_id", subject)
                        .build());
        token.sign(new ECDSASigner(key));
        return new SkylineClient(new ClientOptions(List.of(url))
                .setCaCertificate(directory.resolve("secrets/ca.pem"))
                .setToken(token.serialize())
                .setTimeout(Duration.ofMinutes(2)));
    }

    private static Update.Builder createPrice(String truckId) {
        return Update.newBuilder().setTruckId(truckId).setPricePerMile(3);
    }

    private static Update.Builder createTruck(String truckId) {
        return createPrice(truckId)
                .setRating(4)
                .setHoursLeft(8)
                .addFixes(Fix.newBuilder().setLat(41).setLon(-87));
    }
}
