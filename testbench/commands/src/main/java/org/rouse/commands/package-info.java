/** The commands of the test bench: the demo, simulated devices, and those that write, play and check scenarios. */
@NullMarked
package org.rouse.commands;

import org.jspecify.annotations.NullMarked;
