/** Injects faults into a local cluster of real processes, and records what its clients send and receive meanwhile. */
package com.dellwyn.skyline.bench.fault;
