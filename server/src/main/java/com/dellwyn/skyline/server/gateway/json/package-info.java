/** Writes the frames of standing queries as JSON, without building protobuf messages. */
package com.dellwyn.skyline.server.gateway.json;
