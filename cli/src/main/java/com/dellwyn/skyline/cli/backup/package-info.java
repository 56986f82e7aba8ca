/** The backup file, and the client's side of a restore. See docs/dev/backup.md. */
package com.dellwyn.skyline.cli.backup;
