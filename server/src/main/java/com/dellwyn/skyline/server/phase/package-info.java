/** The histograms of the phases that an update passes between a gateway's receipt and the answers that include it. */
package com.dellwyn.skyline.server.phase;
