/**
 * Accounts for a node's memory. The {@link com.dellwyn.skyline.server.memory.HeapLedger} sums the long-lived data, and a {@link
 * com.dellwyn.skyline.server.memory.BytePool} bounds one kind of bytes in transit. See docs/dev/admission.md.
 */
package com.dellwyn.skyline.server.memory;
