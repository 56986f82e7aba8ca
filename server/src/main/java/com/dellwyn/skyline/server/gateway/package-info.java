/** The public port: the gRPC, HTTP and WebSocket forms of the API, access control, probes, metrics and the console. */
package com.dellwyn.skyline.server.gateway;
