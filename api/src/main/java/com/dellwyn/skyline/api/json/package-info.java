/** Reads the API's messages from JSON. A module that uses this package adds Jackson itself, so that clients need none. */
package com.dellwyn.skyline.api.json;
