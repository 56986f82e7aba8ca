package com.dellwyn.skyline.server.gateway.watch;

import com.dellwyn.skyline.server.model.Statuses;
import com.dellwyn.skyline.server.proto.QuerySpec;
import com.dellwyn.skyline.server.proto.ResumePoint;
import com.dellwyn.skyline.server.proto.ResumeToken;
import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.StatusRuntimeException;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/** Converts between a {@link ResumeToken} and the text that clients keep. A token grants nothing: it only names a query. */
final class ResumeTokens {
    private static final int FORMAT_VERSION = 1;
    private static final int MAX_LENGTH = 512;

    private ResumeTokens() {}

    static ResumeToken createToken(QueryDefinition definition, int shardHash) {
        return ResumeToken.newBuilder()
                .setFormatVersion(FORMAT_VERSION)
                .setSpec(definition.spec().toBuilder().clearSelector())
                .setSelectorId(definition.selectorId())
                .setShardHash(shardHash)
                .build();
    }

    /** Returns the answer that {@code token} names at {@code cut}, or null if no zone of {@code definition} can lead on from it. */
    static @Nullable ResumePoint createResumePoint(ResumeToken token, Cut cut, QueryDefinition definition) {
        QuerySpec spec = definition.spec();
        if (!token.getSelectorId().equals(definition.selectorId())
                || token.getSpec().hasWindow() != spec.hasWindow()
                || token.getSpec().getIncludeDetails() != spec.getIncludeDetails()) {
            return null;
        }
        return ResumePoint.newBuilder()
                .setSpec(token.getSpec().toBuilder().setSelector(spec.getSelector()))
                .addAllCut(cut.toList())
                .setWindowDigest(token.getWindowDigest())
                .build();
    }

    /** Omits the zone if it does not fit, because a resumption rarely needs it. */
    static String formatToken(ResumeToken token) {
        String text = Base64.getUrlEncoder().withoutPadding().encodeToString(token.toByteArray());
        return text.length() > MAX_LENGTH && token.hasZone()
                ? formatToken(token.toBuilder().clearZone().build())
                : text;
    }

    /** Returns null for a token of another format version, and throws INVALID_ARGUMENT if {@code text} is no token. */
    static @Nullable ResumeToken parseToken(String text) {
        if (text.isEmpty() || text.length() > MAX_LENGTH) {
            throw Statuses.createInvalidArgument(
                    "resume.token has %d characters, but must have 1 to %d".formatted(text.length(), MAX_LENGTH));
        }
        ResumeToken token;
        try {
            token = ResumeToken.parseFrom(Base64.getUrlDecoder().decode(text));
        } catch (IllegalArgumentException | InvalidProtocolBufferException e) {
            throw createMalformed(text);
        }
        if (token.getFormatVersion() == 0 || token.getShardHash() < 0) {
            throw createMalformed(text);
        }
        return token.getFormatVersion() == FORMAT_VERSION ? token : null;
    }

    private static StatusRuntimeException createMalformed(String text) {
        return Statuses.createInvalidArgument(
                "resume.token is \"%s\", but must be the resume_token of an answer".formatted(text));
    }
}
