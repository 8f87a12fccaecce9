/** What every replica derives from committed facts for the audit and the trends. None of it changes the state. */
@NullMarked
package org.rouse.shard.recording;

import org.jspecify.annotations.NullMarked;
