/** The shells that put a coordinator or gateways on real threads, sockets and disks. */
@NullMarked
package org.rouse.node;

import org.jspecify.annotations.NullMarked;
