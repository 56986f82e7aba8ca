/**
 * The interfaces of replicated groups, and the rules by which a restarted replica rejoins. See docs/dev/replication.md.
 */
package com.dellwyn.skyline.server.replication;
