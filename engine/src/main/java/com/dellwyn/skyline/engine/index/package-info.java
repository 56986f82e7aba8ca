/** Stores trucks in packed tables, and indexes them by position and static criteria for the search for rivals. */
package com.dellwyn.skyline.engine.index;
