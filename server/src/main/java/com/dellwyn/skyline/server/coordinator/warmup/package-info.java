/** Runs the engines on synthetic fleets at a node's start, so that the JVM compiles them before the real load. */
package com.dellwyn.skyline.server.coordinator.warmup;
