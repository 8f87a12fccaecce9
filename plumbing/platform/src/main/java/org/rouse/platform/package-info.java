/** What a state machine sees of time and the network. */
@NullMarked
package org.rouse.platform;

import org.jspecify.annotations.NullMarked;
