/** Assembles the candidate streams of all partitions into the causally closed cuts of one zone. */
package com.dellwyn.skyline.engine.assembly;
