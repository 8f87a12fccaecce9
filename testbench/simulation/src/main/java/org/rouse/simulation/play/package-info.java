/** Plays a scenario's faults and clients on any cluster, simulated or real, and decides when it starts and ends. */
@NullMarked
package org.rouse.simulation.play;

import org.jspecify.annotations.NullMarked;
