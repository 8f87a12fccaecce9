/** A gateway's real connection to the broker of its devices. */
@NullMarked
package org.rouse.mqttdevices.io;

import org.jspecify.annotations.NullMarked;
