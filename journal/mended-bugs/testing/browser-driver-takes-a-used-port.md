# The browser's driver sometimes exited as it started

**How it showed.** The case `console-repeats-a-shelving` failed in its set-up in one run of CI, and had passed in another on the same commit. `chromedriver` had ended before it printed its port. Its last words were cut from the log.

**Cause.** With `--port=0` it takes any port that is free in IPv6, and then asks for the same one in IPv4. If one of the many other cases has that, it prints "IPv4 port not available" and exits.

**Evidence.** With 3,000 ports held in IPv4, 7 of 30 starts failed in that way. With a port from `ports.py`, none of 30 did.

**Fix.** `Browser` takes its port from `ports.py`, as the checks' other servers do. Trying a failed set-up again was passed over, since it would hide real faults.
