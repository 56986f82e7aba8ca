/** The values that pass from a partition's engine to a zone's assembler, and from there to its evaluator. */
package com.dellwyn.skyline.engine.stream;
