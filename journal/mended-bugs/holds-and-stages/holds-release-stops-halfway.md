# `holds --release` stopped halfway

**Showed.** It ended one hold, left the rest, and exited with 2.

**Cause.** A point's name with a quote was not escaped, and one rejection ended the command.

**Fix.** The name is escaped. Every hold is tried, and the command counts those that ended and exits with 1 unless all did.

**Cost.** None.

**Tests.** `AnswersOnABadDayTest`.
