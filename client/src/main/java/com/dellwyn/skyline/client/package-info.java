/** The Java client. It retries updates, resumes standing queries, and changes gateways when one fails. */
package com.dellwyn.skyline.client;
