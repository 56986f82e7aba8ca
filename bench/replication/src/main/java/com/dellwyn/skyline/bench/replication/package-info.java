/** A benchmark of the replication layer alone, with a state machine that only hashes. See docs/dev/replication.md. */
package com.dellwyn.skyline.bench.replication;
