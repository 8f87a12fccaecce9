/** The real sockets behind the equipment of a gateway. */
@NullMarked
package org.rouse.modbus.io;

import org.jspecify.annotations.NullMarked;
