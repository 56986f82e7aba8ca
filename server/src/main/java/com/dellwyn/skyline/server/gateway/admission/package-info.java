/**
 * Decides when a gateway reads and runs a request: the window for writes, and the budgets of bodies, one-shot queries
 * and reads.
 */
package com.dellwyn.skyline.server.gateway.admission;
