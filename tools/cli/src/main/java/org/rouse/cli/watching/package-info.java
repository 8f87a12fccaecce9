/** Commands that show what a cluster is doing and has done. */
@NullMarked
package org.rouse.cli.watching;

import org.jspecify.annotations.NullMarked;
