/** The engine of a partition: it finds witnesses among its own trucks, and streams each zone the trucks that have none. */
package com.dellwyn.skyline.engine.candidate;
