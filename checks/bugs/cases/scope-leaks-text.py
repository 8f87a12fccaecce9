"""No answer names another zone to a ward's operator, who can still explain that zone's rule and release its hold on the ward's fan.

--control asks with a token for the whole building, which must be told the name.
"""
import json

from rig.case import CONTROL, need, until, verdict
from rig.cluster import Cluster, site

FILES = site({"b1/ward/fan": ("b1/secret/gw", ["speed,actuator,number,0,100,40"]),
              "b1/secret/smoke": ("b1/secret/gw", ["level,sensor,number,,,9"])}, """
rule smoke for room in b1/secre*
when
  rd {room}/smoke ("level", > 1)
do
  hold b1/ward/fan ("speed", 0) for 1h
  put alarms ("b1/ward/fan is stopped for {room}")
end
""")
ROUTES = ["status", "history?building=b1", "actions", "audit", "devices", "rules", "locks", "holds", "batteries", "links", "zones",
          "points?under=b1/ward", "timelines", "why?name=b1/ward/fan", "bags/b1/ward/fan"]

with Cluster(FILES, coordinators=1) as c:
    role = "operator@b1" if CONTROL else "operator@b1/ward"
    token = c.call("POST", "/v1/tokens", {"name": "nurse", "roles": [role]})[1]["secret"]

    def ask(route):
        status, body = c.call("GET", "/v1/" + route, token=token)
        need(status == 200, f"{route} answered {status}: {body}")
        return body

    def send(key, lines):
        return c.call("POST", "/v1/transactions", {"key": key, "lines": lines, "deadline_ms": 20000}, token=token, timeout=30)[1]

    owner = until("the hold", lambda: ask("holds")["rows"])[0]["owner"]
    c.commit('put b1/ward/fan ("speed", 50)', why="asked by b1/secret", deadline_ms=20000)
    answers = {"put": send("put", 'put b1/ward/fan ("speed", 60)')} | {route: ask(route) for route in ROUTES}
    if "secret" not in owner:
        answers["the rule"] = ask("why?name=" + owner)
    for row in answers["timelines"]["rows"]:
        answers |= {route: ask(route) for route in ["timelines/" + row["txn"], "why?name=" + row["txn"]]}
    leaks = [route for route, answer in answers.items() if "secret" in json.dumps(answer)]
    leaks += [f"a search of {view}" for view in ["devices", "rules", "holds", "links", "timelines"] if ask(view + "?search=secr")["total"]]

    send("release", f'release b1/ward/fan ("speed") as {owner}')
    held = ask("holds")["rows"]
    verdict(bool(leaks) == CONTROL and not held, "the name is told only within the scope, and the hold ends", f"told by {leaks}; holds: {held}")
