package org.rouse.client;

import java.util.List;

/** Part of a building's history, newest first. {@code before} asks for the next part, and is zero after the last. */
public record Page(List<Answer> decisions, long before, long missed) {}
