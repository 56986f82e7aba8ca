/** The load driver's connections to gateways, over gRPC or over HTTP and WebSocket. */
package com.dellwyn.skyline.bench.transport;
