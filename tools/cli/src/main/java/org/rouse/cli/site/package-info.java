/** Commands that check and change the site and its rules. */
@NullMarked
package org.rouse.cli.site;

import org.jspecify.annotations.NullMarked;
