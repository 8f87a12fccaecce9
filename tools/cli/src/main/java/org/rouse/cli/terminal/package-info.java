/** What a command prints, and how it ends. */
@NullMarked
package org.rouse.cli.terminal;

import org.jspecify.annotations.NullMarked;
