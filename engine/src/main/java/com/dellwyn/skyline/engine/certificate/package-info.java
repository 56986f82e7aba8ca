/**
 * Keeps a certificate for each truck, which shows where the truck is dominated, and repairs it when an update can
 * invalidate it.
 */
package com.dellwyn.skyline.engine.certificate;
