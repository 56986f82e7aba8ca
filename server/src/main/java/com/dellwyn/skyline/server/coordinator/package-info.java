/** The coordinator role. It admits zones, connects them to the partitions, and runs each through its states. */
package com.dellwyn.skyline.server.coordinator;
