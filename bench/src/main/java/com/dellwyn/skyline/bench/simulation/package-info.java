/**
 * Runs the partition and zone engines under a seeded schedule, and compares their answers with the oracle. See
 * docs/dev/simulation.md.
 */
package com.dellwyn.skyline.bench.simulation;
