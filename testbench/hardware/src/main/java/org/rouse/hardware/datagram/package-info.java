/** The simulated radio carried in datagrams, for gateways and devices in other processes. It opens no socket. */
@NullMarked
package org.rouse.hardware.datagram;

import org.jspecify.annotations.NullMarked;
