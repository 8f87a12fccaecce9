/** The command line. */
@NullMarked
package org.rouse.cli;

import org.jspecify.annotations.NullMarked;
