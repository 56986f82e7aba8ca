/** The filters that a zone feeds back: how it chooses and retracts them, and how a partition hides trucks by them. */
package com.dellwyn.skyline.engine.feedback;
