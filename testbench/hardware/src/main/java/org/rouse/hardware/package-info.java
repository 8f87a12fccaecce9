/** Simulated radios, flash and batteries. */
@NullMarked
package org.rouse.hardware;

import org.jspecify.annotations.NullMarked;
