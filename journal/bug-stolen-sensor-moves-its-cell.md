# One device's keys can forge its cell's downlink (open)

**How it shows.** A frame that is sealed with the keys of one sensor is taken by every device of its cell as the gateway's. `LinkTest.oneDeviceCannotSpeakAsTheGateway` shows
it, as an expected failure.

**Cause.** A cell shares one downlink key, so that one frame can serve many devices.

**Not tried yet.** It comes after every bug that loses data or gives a wrong answer with no thief. The plan is a tag under the device's own key on each item that moves an output
or resets a device (commit, welcome, rejoin), over the part's ops too. That is 4 bytes more for each commit, where a short one now has 2, and needs radio protocol 3 beside 2.
