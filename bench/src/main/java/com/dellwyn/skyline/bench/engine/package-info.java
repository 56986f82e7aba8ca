/** Measures the CPU time of the engines in one process, in virtual time and without Raft or a network. */
package com.dellwyn.skyline.bench.engine;
