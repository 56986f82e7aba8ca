/** Checks the recorded history of a fault run against the guarantees, and measures each fault's effect on clients. */
package com.dellwyn.skyline.bench.history;
