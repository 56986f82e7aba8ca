/**
 * Computes answers from their definition. It shares no dominance or pruning code with the engine, so that it can check
 * it.
 */
package com.dellwyn.skyline.bench.oracle;
