/** Points, balls and tiles on the sphere. Only {@link com.dellwyn.skyline.engine.geometry.Point} is exact; the others are bounds. */
package com.dellwyn.skyline.engine.geometry;
