/** A place on a BACnet/IP network, which a client and a server both need. */
@NullMarked
package org.rouse.bacnet.link;

import org.jspecify.annotations.NullMarked;
