/** The replicated group that holds the site, the tokens and where each shard lives. */
@NullMarked
package org.rouse.coordinator.catalog;

import org.jspecify.annotations.NullMarked;
