/** Adds abusive clients and slow nodes to a run, to test the limits of a cluster. */
package com.dellwyn.skyline.bench.overload;
