/** The Kafka Connect plugin. It uses only the Java client and the Connect API. */
package com.dellwyn.skyline.connectors.kafka;
