/** Commands for backups, pauses and replaced devices. */
@NullMarked
package org.rouse.cli.mending;

import org.jspecify.annotations.NullMarked;
