/** What firmware and the board that it runs on know of each other. The firmware is in the packages below. */
@NullMarked
package org.rouse.device;

import org.jspecify.annotations.NullMarked;
