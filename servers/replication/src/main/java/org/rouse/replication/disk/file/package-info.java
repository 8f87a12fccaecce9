/** A disk on real files: the only threads and file I/O of replication. */
@NullMarked
package org.rouse.replication.disk.file;

import org.jspecify.annotations.NullMarked;
