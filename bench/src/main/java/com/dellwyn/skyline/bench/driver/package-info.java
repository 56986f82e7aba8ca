/** Sends a workload's updates, queries and holds to a running cluster on an open-loop schedule. */
package com.dellwyn.skyline.bench.driver;
