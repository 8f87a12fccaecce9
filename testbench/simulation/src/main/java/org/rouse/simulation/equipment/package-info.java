/** Modbus drives and bridges with the habits of real ones, and a gateway's disk, on the virtual clock. */
@NullMarked
package org.rouse.simulation.equipment;

import org.jspecify.annotations.NullMarked;
