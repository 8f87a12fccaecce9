/** Keeps a device's memory in flash, and reads it back after a power cut. */
@NullMarked
package org.rouse.device.flash;

import org.jspecify.annotations.NullMarked;
