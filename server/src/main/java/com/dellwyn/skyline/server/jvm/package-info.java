/** Tunes the running JVM of a node: its compiler, class archive, heap size and thread scheduling. */
package com.dellwyn.skyline.server.jvm;
