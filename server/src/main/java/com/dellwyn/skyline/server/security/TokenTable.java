package com.dellwyn.skyline.server.security;

import com.google.common.hash.Hashing;
import io.grpc.Status;
import java.io.IOException;
import java.io.Reader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;

/**
 * The static tokens, from lines of the form {@code HASH=LEVEL} or {@code HASH=LEVEL NAME}. Nodes hold only hashes, so
 * neither their files nor timing reveal a token.
 */
public final class TokenTable implements TokenVerifier {
    /** A token without a name is named by this many digits of its hash. */
    private static final int DEFAULT_NAME_LENGTH = 12;

    private final Map<String, Caller> callersByHash;

    private TokenTable(Map<String, Caller> callersByHash) {
        this.callersByHash = callersByHash;
    }

    static TokenTable load(Path file) throws IOException {
        Properties properties = new Properties();
        try (Reader reader = Files.newBufferedReader(file)) {
            properties.load(reader);
        }
        Map<String, Caller> callersByHash = new HashMap<>();
        for (String key : properties.stringPropertyNames()) {
            String[] words = properties.getProperty(key).strip().split("\\s+", 2);
            AccessLevel level = AccessLevel.findByName(words[0])
                    .orElseThrow(() -> new IOException("%s has the access level '%s', but the levels are %s"
                            .formatted(file, words[0], List.of(AccessLevel.values()))));
            if (!key.matches("\\p{XDigit}{64}")) {
                // The key may be a token, so the message omits it.
                throw new IOException(
                        "%s has a key of %d characters with the level '%s', but a key must be a SHA-256 of 64 hexadecimal digits"
                                .formatted(file, key.length(), level));
            }
            String hash = key.toLowerCase(Locale.ROOT);
            String name = words.length > 1 ? words[1] : hash.substring(0, DEFAULT_NAME_LENGTH);
            Caller caller = new Caller("token:" + name, level.getScopes());
            Caller earlierCaller = callersByHash.put(hash, caller);
            if (earlierCaller != null && !earlierCaller.equals(caller)) {
                throw new IOException("%s has two access levels or names for the hash %s".formatted(file, key));
            }
        }
        return new TokenTable(callersByHash);
    }

    @Override
    public Caller verifyToken(String token) {
        Caller caller = callersByHash.get(computeHash(token));
        if (caller == null) {
            throw Status.UNAUTHENTICATED.withDescription("the token is unknown").asRuntimeException();
        }
        return caller;
    }

    static String computeHash(String token) {
        return Hashing.sha256().hashString(token, StandardCharsets.UTF_8).toString();
    }
}
