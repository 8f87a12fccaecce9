/** The seeded simulation of wired equipment: a random plant room, its faults, and the judge of its outputs. */
@NullMarked
package org.rouse.simulation.wired;

import org.jspecify.annotations.NullMarked;
