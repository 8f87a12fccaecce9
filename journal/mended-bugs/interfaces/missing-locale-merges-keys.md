# Under a locale that the machine lacked, two keys became one

**Found by.** A tester of the commands, on real processes.

**Showed.** With `LANG=en_US.UTF-8` not generated, `--key dose-Müller` and `--key dose-Möller` were the same key, so the second was reported committed and never ran. Texts were stored garbled.

**Cause.** The launcher went by the locale's name. The JVM fell back on C, and put U+FFFD for each byte beyond ASCII.

**Fix.** The launcher asks `locale`, which also complains of any one category that is missing. A command refuses an argument that holds U+FFFD.

**Cost.** One more process at each start. A text that really holds U+FFFD has to go to `rouse txn` on standard input.

**Tests.** `AnswersOnABadDayTest.aKeyThatTheLocaleHasGarbledIsNotSent`; `test_names_arrive_whole_under_a_locale_that_the_machine_lacks` in `checks/demo/test_commissioning.py`.
