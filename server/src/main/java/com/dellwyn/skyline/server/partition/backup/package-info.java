/** A partition's replicated rules for a restore. They use only stored messages. See docs/dev/backup.md. */
package com.dellwyn.skyline.server.partition.backup;
