package com.dellwyn.skyline.server.security;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.Reader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;

/** The access level of each bearer token. Nodes hold only hashes, so neither their files nor timing reveal a token. */
public final class TokenTable {
    private final Map<String, AccessLevel> levelsByHash;

    private TokenTable(Map<String, AccessLevel> levelsByHash) {
        this.levelsByHash = levelsByHash;
    }

    static TokenTable load(Path file) throws IOException {
        Properties properties = new Properties();
        try (Reader reader = Files.newBufferedReader(file)) {
            properties.load(reader);
        }
        Map<String, AccessLevel> levelsByHash = new HashMap<>();
        for (String hash : properties.stringPropertyNames()) {
            String name = properties.getProperty(hash).strip();
            List<AccessLevel> levels = List.of(AccessLevel.values());
            AccessLevel level = levels.stream()
                    .filter(candidate -> candidate.toString().equals(name))
                    .findFirst()
                    .orElseThrow(() -> new IOException(
                            "%s has the access level '%s', but the levels are %s".formatted(file, name, levels)));
            if (!hash.matches("\\p{XDigit}{64}")) {
                // The key may be a token, so the message omits it.
                throw new IOException(
                        "%s has a key of %d characters with the level '%s', but a key must be a SHA-256 of 64 hexadecimal digits"
                                .formatted(file, hash.length(), name));
            }
            AccessLevel earlierLevel = levelsByHash.put(hash.toLowerCase(Locale.ROOT), level);
            if (earlierLevel != null && earlierLevel != level) {
                throw new IOException("%s has two access levels for the hash %s".formatted(file, hash));
            }
        }
        return new TokenTable(levelsByHash);
    }

    /** Returns empty for an unknown token. */
    public Optional<AccessLevel> findAccessLevel(String token) {
        return Optional.ofNullable(levelsByHash.get(computeHash(token)));
    }

    static String computeHash(String token) {
        return Hashing.sha256().hashString(token, StandardCharsets.UTF_8).toString();
    }
}
