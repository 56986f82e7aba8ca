/**
 * Accounts for a node's memory. The {@link com.dellwyn.skyline.server.memory.HeapLedger} sums the long-lived data, and a {@link
 * com.dellwyn.skyline.server.memory.BytePool} bounds one kind of bytes in transit. The limits are in docs/overload.md.
 */
package com.dellwyn.skyline.server.memory;
