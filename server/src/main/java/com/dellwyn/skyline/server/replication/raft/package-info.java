/** Implements replicated groups with MicroRaft. No other package may use that library. */
package com.dellwyn.skyline.server.replication.raft;
