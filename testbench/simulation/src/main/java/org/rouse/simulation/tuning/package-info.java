/** Searches for the radio scheduler's constants. */
@NullMarked
package org.rouse.simulation.tuning;

import org.jspecify.annotations.NullMarked;
