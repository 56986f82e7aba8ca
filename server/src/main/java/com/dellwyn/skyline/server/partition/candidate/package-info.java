/**
 * Runs a candidate engine for each local replica that zones subscribe to, and streams its batches to the coordinators.
 */
package com.dellwyn.skyline.server.partition.candidate;
