/** A small campus that shows a rule firing. */
@NullMarked
package org.rouse.launch.demo;

import org.jspecify.annotations.NullMarked;
