# A cache that Zigbee2MQTT published for Home Assistant passed as fresh

**Found by** a trial of 0.5.0 on real processes.

**Showed.** An expired field counted again, and a `rd` committed on it.

**Cause.** With `cache_state: false` every field of a second message under one stamp was believed. But the bridge publishes its whole cache when Home Assistant starts, whatever that setting says.

**Fix.** If the bridge serves Home Assistant, such a field counts only if it differs from the message just before. After a gap, a first message whose stamp is not the present is no report, since it may be that cache.

**Cost.** Behind such a bridge with a clock that is over 2 s out, the first report after a gap is lost.

**Test.** `MqttPortTest.aCacheThatIsPublishedForHomeAssistantRenewsNoReading` and `aFirstMessageWithAnOldStampMayBeThatCache`.
