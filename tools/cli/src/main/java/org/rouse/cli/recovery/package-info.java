/** Commands for backups, pauses and replaced devices. */
@NullMarked
package org.rouse.cli.recovery;

import org.jspecify.annotations.NullMarked;
