# Acknowledging deleted an alarm whose cause lasted

**Found by.** A trial of 0.3.0 as a new user would run it.

**Showed.** A rule raised an alarm for a warm fridge, and somebody acknowledged it. The fridge went on to 25 °C with no alarm open, since the match had fired already. The webhook was told `cleared`.

**Cause.** The state knew only "open" and "gone". `blocked` and `unworkable` had the same fault, and a condition could not be acknowledged at all.

**Fix.** [The life of an alarm](../../decisions/alarms-and-records/alarm-life.md): it closes only when it is acknowledged and its cause has ended.

**Tests.** `AlarmLifeTest`, `WebhookTest` and `test_console_states`.
