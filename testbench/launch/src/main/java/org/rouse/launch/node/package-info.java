/** The shell that puts simulated devices on real threads, sockets and disks. */
@NullMarked
package org.rouse.launch.node;

import org.jspecify.annotations.NullMarked;
