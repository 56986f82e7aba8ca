/**
 * A node's stored view of the cluster, and the checks that keep it apart from other clusters, generations and
 * processes.
 */
package com.dellwyn.skyline.server.control.view;
