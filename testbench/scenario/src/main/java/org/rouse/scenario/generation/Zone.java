package org.rouse.scenario.generation;

/** A place that sets rules off. {@code weight} is its share of the traffic among zones like it. */
record Zone(Kind kind, String name, double weight) {
    enum Kind {
        LAB,
        WARD,
        DOOR,
        CALL
    }

    /** Whether it changes a reading, as opposed to raising events. */
    boolean isRoom() {
        return kind == Kind.LAB || kind == Kind.WARD;
    }
}
