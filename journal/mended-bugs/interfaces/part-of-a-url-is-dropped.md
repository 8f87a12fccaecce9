# Parts of a URL were accepted and dropped (fixed)

This entry also covers `underscore-in-a-host-is-refused`.

**Showed.** `--webhook http://pager:example@host/` posted without the password, for ever. `http://alarm_relay/` was refused as "not http or https".

**Cause.** Three places took a `java.net.URI` and used only the parts that they had thought of. The same kind, found by listing each part against each place:
a coordinator's URL lost its path, so no client worked behind a proxy's prefix; a broker's URL lost its path and query; and a coordinator whose own host had an underscore
stopped with an internal error when it printed its URL. `URI` follows RFC 2396, and gives such a name no host at all.

**Options for the webhook.**

| option | why not, or why |
|---|---|
| Keep `java.net.http`, and refuse underscores | It names the cause, but a container's name is the usual way to reach a relay. |
| `HttpURLConnection` | It takes the name, but has no limit on a whole call, so a stalled answer needs a second thread. |
| Vert.x, which is there already | It starts event loops for one post a second, and has its own resolver. |
| **OkHttp** | It parses URLs as browsers do, and has a limit on the whole call. It adds three jars, which only this command loads. |

**Coordinators and brokers.** Beyond loopback they need TLS, and Java matches no certificate to a name with an underscore. So `Urls` refuses those, naming the underscore, and any user, query
or fragment. A coordinator's path is used as a prefix. No message repeats a password.

**Tests.** `WebhookReceiverTest`, `UrlsTest` and `checks/demo/test_proxy.py`.
