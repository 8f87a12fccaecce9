/** The gateway and its radio schedulers. */
@NullMarked
package org.rouse.gateway;

import org.jspecify.annotations.NullMarked;
