# A second raising of an alarm was not passed on

**Showed.** A second staff call was neither posted to the webhook nor published on MQTT.

**Cause.** Alarms were compared by key or text, and only the count had changed.

**Fix.** Both compare the count too.

**Cost.** One more message for each raising that is seen.

**Tests.** `WebhookTest`, `test_mqtt`.
