/**
 * Keeps the answers and windows of one zone's queries exact as cuts are applied. {@link
 * com.dellwyn.skyline.engine.zone.Zone} is the entry point.
 */
package com.dellwyn.skyline.engine.zone;
