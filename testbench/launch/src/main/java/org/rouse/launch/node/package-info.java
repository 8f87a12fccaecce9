/** The shells that put a coordinator, gateways or simulated devices on real threads, sockets and disks. */
@NullMarked
package org.rouse.launch.node;

import org.jspecify.annotations.NullMarked;
