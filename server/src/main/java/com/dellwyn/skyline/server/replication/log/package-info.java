/** The write-ahead log that all Raft groups of a node share, and the format of its segments. */
package com.dellwyn.skyline.server.replication.log;
