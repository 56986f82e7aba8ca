/** Measures how far the engines lag behind their input, and tells the gateways which partitions are overloaded. */
package com.dellwyn.skyline.server.backlog;
