package org.rouse.simulation.equipment;

/** What a simulation can do to a piece of wired equipment. A boolean is 0 or 1. */
public interface SimulatedEquipment {
    double value(String point);

    /** Sets a sensor, or an output as a person does. */
    void set(String point, double value);

    /** Ailments may overlap, so each beginning needs its own end. */
    void ail(SimulatedDrive.Ailment ailment, boolean begins);

    void cutPower(boolean begins);
}
