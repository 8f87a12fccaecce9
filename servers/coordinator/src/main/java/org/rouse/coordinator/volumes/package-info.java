/** Files of what every member derives from its group's log, which are merged, expired and copied between members. */
@NullMarked
package org.rouse.coordinator.volumes;

import org.jspecify.annotations.NullMarked;
