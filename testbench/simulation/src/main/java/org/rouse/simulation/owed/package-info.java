/** The seeds of {@code rouse soak --owed}: commands that wait for absent devices or earlier stages, and events that wait for their turn. */
@NullMarked
package org.rouse.simulation.owed;

import org.jspecify.annotations.NullMarked;
