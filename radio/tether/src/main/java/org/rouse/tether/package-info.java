/** The line from a gateway to a radio that is not in its process, carried in datagrams. It opens no socket. */
@NullMarked
package org.rouse.tether;

import org.jspecify.annotations.NullMarked;
