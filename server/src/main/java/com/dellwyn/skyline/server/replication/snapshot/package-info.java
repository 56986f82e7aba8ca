/** Writes, verifies and sends the snapshot files of replicated groups. */
package com.dellwyn.skyline.server.replication.snapshot;
