/** The log that a node's groups share, and their snapshot files. */
@NullMarked
package org.rouse.replication.store;

import org.jspecify.annotations.NullMarked;
