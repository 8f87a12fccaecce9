/** The real files behind the equipment of a gateway. */
@NullMarked
package org.rouse.proxy.io;

import org.jspecify.annotations.NullMarked;
