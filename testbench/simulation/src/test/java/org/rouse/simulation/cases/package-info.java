/** Failures known from the field, and the classic tuple-space and isolation cases, played on a whole cluster. */
@NullMarked
package org.rouse.simulation.cases;

import org.jspecify.annotations.NullMarked;
