/** The commands of {@code bin/skyline}, one class each, and the options that they share. */
package com.dellwyn.skyline.cli;
