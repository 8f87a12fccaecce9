# Renamed files were not synced in their folders (mended)

**Showed.** A trace of system calls had no sync of the folder after a gateway renamed `epochs` or its directory, nor after the BACnet server renamed its tables. New parents of a data folder had none either. A power cut could have brought back an old epoch, or lost a gateway's locks with their folder.

**Cause.** Seven places each replaced a file in their own way.

**Fix.** `DurableFiles` does it for all. `ArchitectureTest` allows an atomic move nowhere else.

**Test.** `DurableFilesTest` has the JVM's flight recorder list the syncs. No power cut was tried.
