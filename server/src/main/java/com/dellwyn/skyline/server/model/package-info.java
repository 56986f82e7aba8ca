/**
 * Conversions between the API's and the engine's values, and the sequences and thread pools that several roles share.
 */
package com.dellwyn.skyline.server.model;
