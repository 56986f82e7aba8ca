/** The control group's state machine, and its leader, which collects reports and commits the planner's decisions. */
package com.dellwyn.skyline.server.control.leader;
