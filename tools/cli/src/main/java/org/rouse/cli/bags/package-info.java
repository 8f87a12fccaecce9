/** Commands that read bags and send transactions. */
@NullMarked
package org.rouse.cli.bags;

import org.jspecify.annotations.NullMarked;
