/** Commands that write, play and check scenarios. */
@NullMarked
package org.rouse.cli.scenarios;

import org.jspecify.annotations.NullMarked;
