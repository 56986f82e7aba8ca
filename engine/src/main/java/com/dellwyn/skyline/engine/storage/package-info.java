/** Stores that keep many small records in a few large arrays, and the prefetching of their cache lines. */
package com.dellwyn.skyline.engine.storage;
