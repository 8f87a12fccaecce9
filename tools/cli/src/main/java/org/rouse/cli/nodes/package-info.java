/** Commands that run nodes, and those that let nodes and people in. */
@NullMarked
package org.rouse.cli.nodes;

import org.jspecify.annotations.NullMarked;
