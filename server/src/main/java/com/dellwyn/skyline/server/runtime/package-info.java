/**
 * Clocks, randomness, threads and the tick schedule. The other packages take them from here, so that a simulation can
 * replace them.
 */
package com.dellwyn.skyline.server.runtime;
