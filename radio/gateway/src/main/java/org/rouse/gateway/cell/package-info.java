/** What a gateway knows of a cell, and what it owes each device. */
@NullMarked
package org.rouse.gateway.cell;

import org.jspecify.annotations.NullMarked;
