/**
 * A gateway's client of the partitions. It validates updates, finds their owners, batches and retries them, and reads
 * trucks, feeds and exports.
 */
package com.dellwyn.skyline.server.router;
