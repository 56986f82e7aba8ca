/** The entry point of a node process. It validates the configuration, and wires the roles together. */
package com.dellwyn.skyline.server.node;
