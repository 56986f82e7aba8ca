/** Captures the rows of partitions at one causally closed cut, for exports and backups. */
package com.dellwyn.skyline.server.partition.export;
