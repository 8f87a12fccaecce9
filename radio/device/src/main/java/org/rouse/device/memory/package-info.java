/** All that a device keeps across a power cut, and the changes that alone alter it. It reads no clock and no board. */
@NullMarked
package org.rouse.device.memory;

import org.jspecify.annotations.NullMarked;
