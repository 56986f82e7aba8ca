/** Reads and writes the CSV and JSON Lines files of {@code import} and {@code export}. */
package com.dellwyn.skyline.cli.transfer;
