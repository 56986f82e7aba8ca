package com.dellwyn.skyline.engine.zone;

/** An open query with its new parameters. */
public record QueryMove(Query query, QueryParameters parameters) {}
