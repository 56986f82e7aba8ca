/**
 * Builds the command lines of nodes, runs local clusters of processes, and connects an operator's commands to peer
 * ports.
 */
package com.dellwyn.skyline.server.launch;
