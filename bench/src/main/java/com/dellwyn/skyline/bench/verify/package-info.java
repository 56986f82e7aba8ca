/** Rebuilds the fleet at the cut of a sampled answer, and compares the answer with the oracle's. */
package com.dellwyn.skyline.bench.verify;
