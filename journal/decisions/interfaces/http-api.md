# The API and its client

## Statuses
A client must never take "I do not know" for "aborted". Giving `aborted` a 409 and `refused` a 503 reads well, but proxies and
overloaded servers make those statuses too. So all three outcomes are a 200, which only a leader's answer produces, and no error
body has an `outcome` field. A syntax error is a 400 and not `refused`, because no shard saw it and the key stays free.

The same care is needed in the client. A node that is catching up may not know a new token or building, so a 401 or 404 is
checked with the other nodes. And after a try that may have run, a rejection proves nothing, so it ends as "no answer".

The key is in the query, not the path: keys may hold `/` and `..`, which servers and clients tidy away.

## A blocking client
The client uses `HttpURLConnection`, for a retry loop that reads from top to bottom and a command line that starts no selector or
TLS context. The JDK's newer client was not measured. Each try gets 3 s, whatever the deadline: asking again by key is harmless,
and waiting 25 s on a frozen node is not.

Against a coordinator that answers at once, 64 threads made 33,000 to 58,000 requests a second, at 65 to 105 µs of the server's
time and about 100 µs of the client's each, on a machine at a load of 50 to 70. The first 4 s ran at a fraction of that while the
code was compiled, so benchmarks need a long warm-up.

## Starting quickly
`rouse status` took 0.74 to 1.25 s on that machine, even with only the named command's options read. A class archive made just
after the build brought it to 0.50 to 0.63 s. Making the archive on a command's first use was the other way, but that use would
pay for it, and two at once would race.
