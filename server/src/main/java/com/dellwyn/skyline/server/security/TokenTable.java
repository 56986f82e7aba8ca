package com.dellwyn.skyline.server.security;

import com.google.common.hash.Hashing;
import io.grpc.Status;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;

/**
 * The static tokens, from lines of the form {@code HASH=LEVEL} or {@code HASH=LEVEL NAME}. Nodes hold only hashes, so
 * neither their files nor timing reveal a token.
 */
public final class TokenTable implements TokenVerifier {
    /** A token without a name is named by this many digits of its hash. */
    private static final int DEFAULT_NAME_LENGTH = 12;

    private record Line(int number, String value) {}

    private final Map<String, Caller> callersByHash = new HashMap<>();
    private final List<String> problems = new ArrayList<>();

    /** An invalid line grants nothing and does not affect the others, so that it cannot delay a revocation. */
    private TokenTable(List<String> lines) {
        Map<String, Line> linesByKey = new LinkedHashMap<>();
        for (int index = 0; index < lines.size(); index++) {
            Properties property = new Properties();
            try {
                property.load(new StringReader(lines.get(index)));
            } catch (IOException | IllegalArgumentException e) {
                addProblem(index + 1, "has an invalid escape sequence");
            }
            for (String key : property.stringPropertyNames()) {
                linesByKey.put(key, new Line(index + 1, property.getProperty(key)));
            }
        }
        Set<String> refusedHashes = new HashSet<>();
        linesByKey.forEach((key, line) -> {
            if (!addLine(key, line)) {
                refusedHashes.add(key.toLowerCase(Locale.ROOT));
            }
        });
        callersByHash.keySet().removeAll(refusedHashes);
    }

    static TokenTable load(Path file) throws IOException {
        return new TokenTable(new String(Files.readAllBytes(file), StandardCharsets.UTF_8)
                .lines()
                .toList());
    }

    /** Describes each invalid line. Any part of such a line may be a token, so no description quotes it. */
    List<String> getProblems() {
        return problems;
    }

    /** Returns whether the line is valid. */
    private boolean addLine(String key, Line line) {
        if (!key.matches("\\p{XDigit}{64}")) {
            addProblem(
                    line.number(),
                    "has a key of %d characters, but a key must be a SHA-256 of 64 hexadecimal digits"
                            .formatted(key.length()));
            return false;
        }
        String[] words = line.value().strip().split("\\s+", 2);
        Optional<AccessLevel> level = AccessLevel.findByName(words[0]);
        if (level.isEmpty()) {
            addProblem(line.number(), "has an access level that is not one of " + List.of(AccessLevel.values()));
            return false;
        }
        String hash = key.toLowerCase(Locale.ROOT);
        String name = words.length > 1 ? words[1] : hash.substring(0, DEFAULT_NAME_LENGTH);
        Caller caller = new Caller("token:" + name, level.get().getScopes());
        Caller earlierCaller = callersByHash.put(hash, caller);
        if (earlierCaller != null && !earlierCaller.equals(caller)) {
            addProblem(line.number(), "repeats a hash, which then has two access levels or names");
            return false;
        }
        return true;
    }

    private void addProblem(int lineNumber, String cause) {
        problems.add("line %d %s".formatted(lineNumber, cause));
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
