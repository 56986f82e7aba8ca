/**
 * Reads the partition formats 1 to 6, and replays their log entries under the rules that acknowledged them. The first entry of
 * a later format upgrades the state, and nothing in this package runs after that.
 *
 * <p>These rules are frozen: replicas took their snapshots at different entries, and must still agree. FormatMigrationTest
 * compares every step with what the releases recorded, so it also guards the code that is shared with the current rules.
 */
package com.dellwyn.skyline.server.partition.migration;
