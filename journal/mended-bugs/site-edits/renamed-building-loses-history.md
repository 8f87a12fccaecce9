# A renamed building's history and alarms vanished

**Showed.** After the rename its decisions and an open alarm were shown nowhere, with exit 0.

**Cause.** Its shard had them still, but only the site's buildings were asked.

**Fix.** The status names `former_buildings`, which the history and the actions include. One stays among the buildings while it has an alarm to acknowledge.

**Cost.** The status asks those shards too.

**Tests.** `WholeHistoryTest`.
