/** What a device has spent of its battery allowance. */
@NullMarked
package org.rouse.device.battery;

import org.jspecify.annotations.NullMarked;
