"""A Zigbee thermometer with an mqtt_max_age_s of 5 measures 4 degrees, and then loses its power for 20 s. When it returns, it only
announces itself. Zigbee2MQTT, set up as the manual says, then publishes its cached state under a new last_seen (lib/controller.ts,
publishEntityState; lib/util/utils.ts, publishLastSeen). With --control it has cache_state: false, and so repeats nothing.
"""

import json
import time
from datetime import datetime, timezone

from rig.case import CONTROL, need, say, until, verdict, within
from rig.lab import Lab
from rig.mqtt import BROKER, Client, start_broker


class Zigbee2Mqtt:
    """What Zigbee2MQTT 2.x publishes for one device, with last_seen: ISO_8601 and optimistic: false."""

    def __init__(self, name, cache_state=True):
        self.topic, self.cache_state, self.cache, self.commands = "zigbee2mqtt/" + name, cache_state, {}, []
        self.client = Client("zigbee2mqtt", self.topic + "/set", on=lambda _, command: self.commands.append(json.loads(command)))
        self.client.publish("zigbee2mqtt/bridge/info", {"version": "2.15.0", "config": {
            "advanced": {"cache_state": cache_state, "cache_state_persistent": True, "cache_state_send_on_startup": True,
                         "last_seen": "ISO_8601", "output": "json"},
            "device_options": {}, "groups": {}, "mqtt": {"base_topic": "zigbee2mqtt"},
            "devices": {"0x00158d0001a2b3c4": {"friendly_name": name, "optimistic": False}}}}, retain=True)

    def frame(self, attributes):
        """The device has transmitted. An announcement, a check-in or a default response has no attributes."""
        self.cache.update(attributes)
        now = datetime.now(timezone.utc).isoformat(timespec="milliseconds").replace("+00:00", "Z")
        self.client.publish(self.topic, {**(self.cache if self.cache_state else attributes), "last_seen": now, "linkquality": 120})


lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": "device,gateway,wake_period_s,on_demand,mqtt_state_topic,mqtt_stamp,mqtt_max_age_s\nh/fridge,h/gw,,,zigbee2mqtt/fridge,last_seen,5\n",
    "points.csv": "device,point,role,type,min,max,initial,mqtt_field\nh/fridge,celsius,sensor,number,-40,80,,temperature\n",
    "rules/a.rules": "bag h/notes\n",
})
start_broker()
bridge = Zigbee2Mqtt("fridge", cache_state=not CONTROL)
lab.start("--mqtt-broker", BROKER)
until("the gateway", lambda: "connected to its broker" in lab.log("gateway"))
# A gateway that refuses a bridge with a cache keeps the promise too.
within(20, lambda: bridge.frame({"temperature": 4}) or time.sleep(0.5) or lab.device("h/fridge") == ("ok", {"celsius": 4}))
need(not CONTROL or lab.device("h/fridge")[0] == "ok", "the thermometer was not heard")
measured = time.time()
time.sleep(20)
say(f"before it returns: {lab.device('h/fridge')}")
bridge.frame({})
within(3, lambda: lab.device("h/fridge")[0] == "ok")
answer = lab.txn('rd h/fridge ("celsius", < 8)\nput h/notes ("the fridge is cold")', key="rely")
age = time.time() - measured
say(f"after it has announced itself: {lab.device('h/fridge')}")
verdict(answer.get("outcome") != "committed", "no rd commits on a temperature that the device last reported over 5 s ago",
        f"it ended {answer.get('outcome')}, {age:.0f} s after the device last reported a temperature")
