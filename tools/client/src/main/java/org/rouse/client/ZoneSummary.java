package org.rouse.client;

/** A building, floor, room or device, with how many devices it has, how many of them are not ok, and how many have a hold. */
public record ZoneSummary(String name, int devices, int notOk, int held) {}
