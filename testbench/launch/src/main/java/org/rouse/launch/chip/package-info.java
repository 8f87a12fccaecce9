/** The firmware's image on emulated chips: as devices, and replaying traces. */
@NullMarked
package org.rouse.launch.chip;

import org.jspecify.annotations.NullMarked;
