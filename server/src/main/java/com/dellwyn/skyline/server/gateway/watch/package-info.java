/**
 * A gateway's queries. It opens each on the evaluators of its zone, changes between them, and writes the frames to
 * clients.
 */
package com.dellwyn.skyline.server.gateway.watch;
