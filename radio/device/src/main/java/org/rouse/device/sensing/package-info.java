/** Turns what the board senses into numbered samples. */
@NullMarked
package org.rouse.device.sensing;

import org.jspecify.annotations.NullMarked;
