/** Runs a device's commit logic in a gateway, for equipment that can only be read and written. */
@NullMarked
package org.rouse.proxy;

import org.jspecify.annotations.NullMarked;
