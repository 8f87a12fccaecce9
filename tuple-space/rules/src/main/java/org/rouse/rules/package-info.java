/** The rule language and its matcher. */
@NullMarked
package org.rouse.rules;

import org.jspecify.annotations.NullMarked;
