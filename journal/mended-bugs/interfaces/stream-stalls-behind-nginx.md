# The stream of outcomes stalled behind nginx (fixed)

**Showed.** Behind a default nginx, `rouse watch` died, and the MQTT bridge published no outcome.

**Cause.** nginx passes on a response of unknown length only in whole buffers of 4 KiB. The stream's comments, which tell a client that it is alive, are a few bytes each.

**Fix.** The stream has the header `X-Accel-Buffering: no`. Padding each event to 4 KiB would work with any proxy, but costs that much for each outcome, and was not built.

**The rest of the kind.** A proxy often serves under a path. The client dropped that path, and the console asked for `/v1/` and redirected to `/console/`. All three are now relative.
A proxy's 502 and 504 were already taken for "may have run", and retried with the same key.

**Test.** `checks/demo/test_proxy.py`, with a real nginx.
