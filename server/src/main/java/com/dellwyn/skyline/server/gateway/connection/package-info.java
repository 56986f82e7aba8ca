/** Guards and observes public connections below the API, at the level of TCP, HTTP/2 and message framing. */
package com.dellwyn.skyline.server.gateway.connection;
