/** Builds the status of the API from a cluster state and the nodes' reports, also while control has no leader. */
package com.dellwyn.skyline.server.control.status;
