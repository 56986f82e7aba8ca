/** The packed records of trucks and candidates, and the selectors that match their labels. */
package com.dellwyn.skyline.engine.model;
