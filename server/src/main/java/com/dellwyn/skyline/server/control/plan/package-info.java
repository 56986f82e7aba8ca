/**
 * Derives the next cluster state from the current one and the nodes' reports: roles, replicas, leaders, regions and
 * zones. It does no I/O.
 */
package com.dellwyn.skyline.server.control.plan;
