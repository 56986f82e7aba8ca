package com.dellwyn.skyline.server.partition.candidate;

import com.dellwyn.skyline.server.proto.SealedBatches;
import com.dellwyn.skyline.server.transport.BoundedSender;

/** A zone's subscription to this node, by the stream of its coordinator and the coordinator's number for it. */
record ZoneSubscription(BoundedSender<SealedBatches> sender, long id) {}
