/**
 * The {@code bench} command and its options. The subpackages generate, drive, measure and verify a load. See
 * docs/dev/benchmark.md.
 */
package com.dellwyn.skyline.bench;
