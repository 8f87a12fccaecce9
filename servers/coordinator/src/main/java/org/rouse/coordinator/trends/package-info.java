/** What each point showed over time: how it is packed, and how it is read back. */
@NullMarked
package org.rouse.coordinator.trends;

import org.jspecify.annotations.NullMarked;
