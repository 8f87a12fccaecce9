/** Backups, restores, new epochs and replaced devices, each as a series of requests to the cluster. */
@NullMarked
package org.rouse.coordinator.recovery;

import org.jspecify.annotations.NullMarked;
