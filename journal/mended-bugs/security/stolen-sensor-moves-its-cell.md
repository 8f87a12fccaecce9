# One device's keys could forge its cell's downlink

**Found by.** The review of 0.2.0.

**How it showed.** A frame that was sealed with the keys of one sensor was taken by every device of its cell as the gateway's.

**Cause.** A cell shared one downlink key, so that one frame could serve many devices.

**Fix.** Radio protocol 3. A frame has a tag for each device that it names, under that device's own key and over all the items. The first is the link header's, so a frame for one
device costs nothing more. New firmware speaks only version 3, so there is nothing to downgrade it to. Gateways speak to each device in its own version, which they learn from its frames,
or after a takeover from the revision in its logged nameplate. Keys and flash are unchanged.

**Options that lost.**

| option | why |
|---|---|
| Tags on commits, welcomes and rejoins alone | A forged prepare changes what a true commit does. A forged release or floor makes a device acknowledge a part that it never applied, a forged "logged" drops its events, and a forged epoch deafens it. |
| Firmware that takes version 2 until it has heard version 3 | A thief could keep it from hearing that, and a wiped device would be open again. |
| The cell's tag in the header, and a count and all devices' tags in the payload | Built first. Its 5 more bytes in each shared frame made a `safety` rule in a full cell 1.53 times as slow as in an empty one, where `RightOfWayTest` allows 1.4. |
| A tag for each device that an attend seeks | That frame must fit a window however many are sought. It stays under the cell's key. It can only cost listening, which the battery account bounds, as it does for wake calls. |

**Cost.** 4 bytes, or 128 µs a hop, for each device of a frame after the first. A frame of 106 bytes holds 15 short commits with a value where it held 35. Its effect at the campus's peak was not measured apart from the other fixes.
A cell with both kinds of firmware needs a frame for each. A cell's gateways must be upgraded before its devices, and firmware of 0.2.0 stays open to a thief, who can also still read the downlink.

**Tests.** `StolenKeysTest`, `LinkTest.oneDeviceCannotSpeakAsTheGateway`, `MixedFirmwareTest`.
