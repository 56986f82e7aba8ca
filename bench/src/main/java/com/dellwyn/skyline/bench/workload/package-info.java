/** Generates fleets, updates and queries from a seed. */
package com.dellwyn.skyline.bench.workload;
