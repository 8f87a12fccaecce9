/** The lasting record of people's actions, alarms and safety firings. */
@NullMarked
package org.rouse.coordinator.audit;

import org.jspecify.annotations.NullMarked;
