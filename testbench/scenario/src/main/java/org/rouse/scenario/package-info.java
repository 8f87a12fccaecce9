/** Scenario folders and their generator. */
@NullMarked
package org.rouse.scenario;

import org.jspecify.annotations.NullMarked;
