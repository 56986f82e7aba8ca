/** Immutable views of the placement that control has decided, and the helpers that all roles need to read it. */
package com.dellwyn.skyline.server.cluster;
