/**
 * Compares the wall clocks of a partition's voters, and assigns times only while a majority agrees. See
 * docs/dev/clocks.md.
 */
package com.dellwyn.skyline.server.partition.clock;
