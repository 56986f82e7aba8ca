/**
 * The part of control that runs on every node. It reports to the leader, and makes the local replicas and zones follow
 * the view.
 */
package com.dellwyn.skyline.server.control.agent;
