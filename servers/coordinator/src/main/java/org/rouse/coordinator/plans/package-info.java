/** Compiling a site into one plan for each building. */
@NullMarked
package org.rouse.coordinator.plans;

import org.jspecify.annotations.NullMarked;
