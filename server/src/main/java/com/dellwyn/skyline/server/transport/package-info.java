/** The gRPC connections between nodes: identity checks, limits of the peer port, and the health of peers. */
package com.dellwyn.skyline.server.transport;
