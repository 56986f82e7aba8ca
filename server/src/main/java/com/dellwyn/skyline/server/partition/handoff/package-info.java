/**
 * The background work of a partition's leader: handoffs of trucks, expiry of positions, holds and rows, and the repair
 * of ownership.
 */
package com.dellwyn.skyline.server.partition.handoff;
