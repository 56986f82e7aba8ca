/** Writes tables, JSON and progress to the terminal or to a redirected standard output. */
package com.dellwyn.skyline.cli.output;
