/**
 * Codecs and helpers for the messages of the public API, which the server and the Java client share. The schema is
 * skyline.proto.
 */
package com.dellwyn.skyline.api;
