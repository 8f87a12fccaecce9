# People and scopes

## The problem

In a trial of a night shift, signing in was pasting a token that never expired and commanded all 14 buildings. Every person's hold belonged to `client`,
so one operator's replaced another's, and the second then released the first's.

The options below were weighed by reasoning. Only the chosen ones were built, and no speed was measured.

## What a sign-in ends in

| option | for | against |
|---|---|---|
| The provider's own token, checked on each request | Nothing is stored. | It lasts minutes, so a provider that is down locks everybody out, and a site that is alone has none. |
| A session that the cluster signs | A site could sign people in without the catalog. | It needs a shared key, and a second kind of revocation. |
| **A token in the catalog** | Failover, sites and revocation work already. | Each sign-in logs the directory, so sessions are capped at 1,000. A sign-in needs the catalog. |

No coordinator remembers a sign-in that has begun. The state and the nonce are hashes of the PKCE verifier, which the browser keeps, so a load balancer may send the
two steps to two nodes. The command line uses the same two routes with a loopback redirect. The device grant would have been a second flow.

Sessions share their person's name, so the audit, `token revoke` and owners needed no new idea. Plain tokens keep the owner `client`: a program of 0.3.0 may hold
with one token and release with the next.

## Where a scope is applied

| option | against |
|---|---|
| In each route | There are over fifty, and the next one would forget. |
| In the leaders | Their sentences, alarms and histories would all need to know the reader. |
| **Between the routes and the cluster** | A filtered page is short, and its total wrong. |

A route gets only a `ScopedCluster`, whose switches over requests, replies and lists have no default. The one drawback is mended by sending the zones to the leader for lists.
Three lists were added while this was being built, and each had to be given a rule. `RouteScopesTest` fails for a route that it does not list.

Zones are compared without letter case, because globs are. Otherwise `b03/lab/*` would pass the check and reach `b03/Lab/fan`.

A stream's ids count decisions. Dropping a hidden one from a page would shift the others, and a reader that resumed would skip some. So it stays as a blank.

Leaders write sentences such as "did you mean b03/f10/log?". These are searched for paths outside the scope. That is weaker than the rest, which goes by fields.

## A wrong guess

I took it that a scope need ask only its own buildings. The model in `checks/demo/access.py` disagreed on its first run: a transaction that starts in `b04` and moves a fan in `b03`
is recorded in `b04`, so the fan's operator could not see who had moved it. The audit now asks every building for the decisions that reach into the scope. History and streams
still go by building, as they do for anybody who names one, and the model and the guide say so.

## Upgrading

Release 0.3.0 would pass over a scope or an expiry as an unknown field. So no such token is made before cluster version 4, at which 0.3.0 stops. Its stored role is also
`LIMITED`, which 0.3.0 cannot read as any role.
