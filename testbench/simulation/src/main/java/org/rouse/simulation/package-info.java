/** A whole cluster on a virtual clock. */
@NullMarked
package org.rouse.simulation;

import org.jspecify.annotations.NullMarked;
