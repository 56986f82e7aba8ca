/** Records the latencies and the freshness of a run, and formats and merges its reports. */
package com.dellwyn.skyline.bench.measure;
