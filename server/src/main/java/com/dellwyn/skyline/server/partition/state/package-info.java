/**
 * The deterministic state machine of a partition: rows, the directory, update rules, holds and snapshots. See
 * docs/dev/partition-format.md.
 */
package com.dellwyn.skyline.server.partition.state;
