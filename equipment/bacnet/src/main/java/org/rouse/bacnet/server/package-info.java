/** The server's side of BACnet/IP, for any table of objects. */
@NullMarked
package org.rouse.bacnet.server;

import org.jspecify.annotations.NullMarked;
