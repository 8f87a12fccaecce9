# A log that had lost its end served on

**Showed.** All members came back with old disks. Devices 20 parts ahead raised nothing, and a building with one gateway let a tuple be taken twice.

**Cause.** An offer up to 256 numbers ahead had its number spent, which hid the loss. A building halted only on the word of two gateways.

**Fix.** Once a session the gateway passes on the number through which a device is done. A device that is past the log takes no part, has no number spent, and has an alarm. A building's only gateway is believed.

**Cost.** A stolen gateway can halt a building that has no other gateway and no backup, whose devices it could stop already. No design avoids that: a gateway keeps nothing and devices keep only numbers, so a thief can send exactly what the honest one would. Store bags serve until three devices have spoken.

**Tests.** `LostLogTest`, `ClientTransactionTest`.

**False alarms.** No device was taken to be ahead in the 400 seeds of `SoakTest` or in `EditsUnderFaultsTest`, counted at the place where it would be.
