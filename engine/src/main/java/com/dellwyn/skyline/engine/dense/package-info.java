/** Evaluates trucks among many overlapping clouds, whose probabilities have too many factors for certificates. */
package com.dellwyn.skyline.engine.dense;
