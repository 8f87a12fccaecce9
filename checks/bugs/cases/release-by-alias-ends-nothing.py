"""A ward's operator ends another zone's holds under the alias that she is shown: by a glob, from another building, and after `then`.

--control gives her the whole building, so that she is shown the owner's name.
"""
from rig.case import CONTROL, need, until, verdict, within
from rig.cluster import Cluster, site

FAN = ("b1/gw", ["speed,actuator,number,0,100,40"])
FILES = site({f"b1/ward/{name}": FAN for name in ["glob-1", "glob-2", "far", "late", "shown"]}
             | {"b1/lab/smoke": ("b1/gw", ["level,sensor,number,,,9"])}, """
bag office/log
rule smoke for room in b1/la*
  may end apart
when
  rd {room}/smoke ("level", > 1)
do
  hold b1/ward/* ("speed", 0) for 1h
end
""")

with Cluster(FILES, coordinators=1) as c:
    zones = ["office", "b1" if CONTROL else "b1/ward"]
    token = c.call("POST", "/v1/tokens", {"name": "nurse", "roles": ["operator@" + zone for zone in zones]})[1]["secret"]
    holds = lambda: {row["device"]: row for row in c.get("/v1/holds", token=token)["rows"]}
    hold = until("the holds", holds)["b1/ward/shown"]
    release = lambda name: f'release b1/ward/{name} ("speed") as {hold["owner"]}'

    for key, order in enumerate([
            {"lines": release("glob-*")},
            {"lines": "put office/log (1)\n" + release("far")},
            {"lines": 'put b1/ward/far ("speed", 0)\nthen\n' + release("late")},
            {"lines": release("shown"), "shown": hold["stamp"]}]):
        answer = c.call("POST", "/v1/transactions", {"key": str(key), "deadline_ms": 20000} | order, token=token, timeout=30)[1]
        need(answer.get("outcome") == "committed", answer)
    verdict(within(30, lambda: not holds()), "no hold is left", list(holds()))
