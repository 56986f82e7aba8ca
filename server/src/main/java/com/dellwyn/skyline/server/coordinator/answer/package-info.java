/** Opens a zone's queries for gateways, encodes their changes as frames, and retains recent changes for resumption. */
package com.dellwyn.skyline.server.coordinator.answer;
