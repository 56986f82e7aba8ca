package com.dellwyn.skyline.server.security;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.security.SecureRandom;

/** A hash whose key is secret to this process, so that no client can construct a collision. */
public final class KeyedHash {
    private static final HashFunction FUNCTION =
            Hashing.sipHash24(new SecureRandom().nextLong(), new SecureRandom().nextLong());

    private KeyedHash() {}

    public static long hashBytes(byte[] bytes) {
        return FUNCTION.hashBytes(bytes).asLong();
    }
}
