/** Wires the parts of the firmware to a board. */
@NullMarked
package org.rouse.device.firmware;

import org.jspecify.annotations.NullMarked;
