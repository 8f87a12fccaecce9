package org.rouse.site;

import java.util.Map;

/** Gathers one protocol's equipment from the rows of devices.csv and points.csv, and checks those rows against one another. */
interface WiredColumns {
    /** Takes every row of devices.csv, since one may be meant as wired and lack a cell. */
    void addDevice(String name, Row row);

    boolean isWired(String device);

    /** The points of a wired device that have been added, by name. */
    Map<String, Point> pointsOf(String device);

    /** A wrong mapping throws {@link BadCell}, and the point still counts, so that rules are checked against it. */
    void addPoint(String device, Point point, Row row);

    /** The device with its points and its link, once both tables have been read. */
    SiteDevice completed(SiteDevice device);
}
