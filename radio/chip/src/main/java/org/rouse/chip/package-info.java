/** The board under the firmware on a Cortex-M4. It runs only in the image, on the drivers in {@code src/main/c}. */
@NullMarked
package org.rouse.chip;

import org.jspecify.annotations.NullMarked;
