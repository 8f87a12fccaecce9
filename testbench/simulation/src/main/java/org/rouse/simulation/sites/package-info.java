/** Seeded trials of sites that lose their lines, rooms and power. */
@NullMarked
package org.rouse.simulation.sites;

import org.jspecify.annotations.NullMarked;
