/** Seeded trials of whole clusters: a seed picks a site, its rules, its traffic and its faults. */
@NullMarked
package org.rouse.simulation.soak;

import org.jspecify.annotations.NullMarked;
