/** How a command finds a cluster, and asks it several things at once. */
@NullMarked
package org.rouse.cli.asking;

import org.jspecify.annotations.NullMarked;
