/** Event loops and mutual TLS on real sockets. */
@NullMarked
package org.rouse.network;

import org.jspecify.annotations.NullMarked;
