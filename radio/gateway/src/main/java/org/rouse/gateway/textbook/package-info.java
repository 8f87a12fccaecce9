/** The textbook radio protocol: each device on its own. */
@NullMarked
package org.rouse.gateway.textbook;

import org.jspecify.annotations.NullMarked;
