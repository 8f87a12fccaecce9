# A ward's operator could not acknowledge the ward's alarm in the console

**Found by** an independent test of the console with scoped roles.

**How it showed.** A rule whose name has no zone raised "too hot in h/ward/room-1". An `operator@h/ward` saw the alarm and could acknowledge it through the API, but the console offered no button.

**Cause.** The API places such an alarm by the names in its text. The console looked only at its subject.

**Fix.** For acknowledging, the console goes by the text too. Shelving still takes a role on the whole building, as in the API. It costs nothing.

**Test.** The case `ward-cannot-acknowledge-in-the-console`.
