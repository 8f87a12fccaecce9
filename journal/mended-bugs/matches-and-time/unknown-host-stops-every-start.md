# One unknown host name stopped every node from starting

**Found by** an independent test of the operator's tools, on real processes.

**Showed.** A site's coordinator and gateway were restarted while the name of a coordinator in the data centre could not be found. Both exited with "names a host that cannot be found". So a power cut with the line down stopped the site. Release 0.4.0 does the same.

**Cause.** Reading the cluster file looked up every host, and took a failure for a mistake in the file.

**Fix.** It is a warning. The names are looked up all at once, for at most 2 s, and again at each reading of the file. A peer whose name is lost keeps its last address. A coordinator still needs its own name, or `--listen`.

**Cost.** A misspelt name no longer stops the start, and shows as a warning and a coordinator that is down.

**Not covered.** Addresses are not kept on disk, so a site must be able to find its own coordinators without its line. A name server that hangs was not tried.

**Tests.** `AddressesTest.aHostThatCannotBeFoundIsNoMistake`, and the case of this name.
