/** Aims faults at single messages of small workloads, where the soak's random times would seldom hit. */
@NullMarked
package org.rouse.simulation.search;

import org.jspecify.annotations.NullMarked;
