/** Seeded histories in which loops, stages, holds, interlocks, settings and {@code safety} commands meet on a few outputs. */
@NullMarked
package org.rouse.simulation.plant;

import org.jspecify.annotations.NullMarked;
