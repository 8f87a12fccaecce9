/** Translates the firmware's classes to C, with TeaVM. */
@NullMarked
package org.rouse.translator;

import org.jspecify.annotations.NullMarked;
