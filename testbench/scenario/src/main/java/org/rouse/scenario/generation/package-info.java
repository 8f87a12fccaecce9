/** Makes up the reference scenarios. */
@NullMarked
package org.rouse.scenario.generation;

import org.jspecify.annotations.NullMarked;
