/** Stores, reads and repairs the files of a partition's change feed. See docs/dev/change-feed.md. */
package com.dellwyn.skyline.server.partition.feed;
