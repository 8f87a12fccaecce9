/** How coordinators find each other and reach a group's leader. */
@NullMarked
package org.rouse.coordinator.peers;

import org.jspecify.annotations.NullMarked;
