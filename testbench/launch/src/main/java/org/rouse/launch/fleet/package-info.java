/** A whole cluster as child processes of one runner. */
@NullMarked
package org.rouse.launch.fleet;

import org.jspecify.annotations.NullMarked;
