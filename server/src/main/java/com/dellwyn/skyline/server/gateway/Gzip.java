package com.dellwyn.skyline.server.gateway;

import com.google.common.base.Splitter;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.RequestHeaders;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.zip.GZIPOutputStream;

/** Compresses whole responses on the caller's thread. Armeria's EncodingService would do it on an event loop. */
final class Gzip {
    private Gzip() {}

    static boolean isAccepted(RequestHeaders headers) {
        return Splitter.on(',')
                .trimResults()
                .splitToStream(headers.get(HttpHeaderNames.ACCEPT_ENCODING, ""))
                .anyMatch(encoding -> encoding.matches("(?i)gzip(?!\\s*;\\s*q=0(\\.0*)?$)(\\s*;.*)?"));
    }

    static byte[] compressBytes(byte[] content, int level) {
        ByteArrayOutputStream compressed = new ByteArrayOutputStream(content.length / 4);
        try (GZIPOutputStream output = new GZIPOutputStream(compressed, 8 << 10) {
            {
                def.setLevel(level);
            }
        }) {
            output.write(content);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return compressed.toByteArray();
    }
}
