/** Real sockets for BACnet/IP. */
@NullMarked
package org.rouse.bacnet.io;

import org.jspecify.annotations.NullMarked;
