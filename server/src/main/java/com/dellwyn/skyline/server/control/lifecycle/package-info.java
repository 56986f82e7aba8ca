/** The procedures of the commands {@code init} and {@code recover}, and a founder's side of {@code init}. */
package com.dellwyn.skyline.server.control.lifecycle;
