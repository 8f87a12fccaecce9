/** The wake-aware radio scheduler. */
@NullMarked
package org.rouse.gateway.scheduler;

import org.jspecify.annotations.NullMarked;
