/** What replication sees of a disk. */
@NullMarked
package org.rouse.replication.disk;

import org.jspecify.annotations.NullMarked;
