/** Tests of a site's rules, played on real shards with no radio. */
@NullMarked
package org.rouse.sequences;

import org.jspecify.annotations.NullMarked;
