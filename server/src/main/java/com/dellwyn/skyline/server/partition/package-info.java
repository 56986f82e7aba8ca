/**
 * The partition role. It hosts the local replicas, proposes the gateways' batches to Raft, and serves reads of
 * committed state.
 */
package com.dellwyn.skyline.server.partition;
