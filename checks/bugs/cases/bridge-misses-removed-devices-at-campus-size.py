"""The broker retains more readings than fit its queue for one client, all of devices that left the site while the bridge was stopped. The
bridge must delete them. A few large readings and a short queue stand in for a campus. With --control the queue has no limit.
"""

from rig.case import CONTROL, FOLDER, installed, launch, until, verdict, within, write_files
from rig.lab import Lab
from rig.mqtt import BROKER, PORT, Client
from rig.wires import hang_up, listens

TOPICS = [f"rouse/readings/h/room-{number}/co2" for number in range(200)]


def is_retained(topic):
    reader = Client("reader", topic, "last")
    reader.publish("last", "")
    until("the reader's own message", lambda: ("last", "") in reader.seen)
    hang_up(reader.link)
    return any(payload for _, payload in reader.seen)


write_files({"mosquitto.conf": f"listener {PORT} 127.0.0.1\nallow_anonymous true\nmax_queued_messages {0 if CONTROL else 10}\n"}, ".")
with open(FOLDER / "broker.log", "w") as log:
    launch(installed("mosquitto"), "-c", "mosquitto.conf", stderr=log)
until("the broker", lambda: listens(PORT))
lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": "device,gateway,wake_period_s,on_demand\nh/co2,h/gw,2,yes\n",
    "points.csv": "device,point,role,type\nh/co2,ppm,sensor,number\n",
    "rules/a.rules": "bag h/notes\n",
})
lab.start()
earlier = Client("earlier-bridge")
for topic in TOPICS:
    earlier.publish(topic, {"health": "ok", "values": {"note": "x" * 200_000}}, retain=True)
until("the readings", lambda: is_retained(TOPICS[-1]))
status = Client("status", "rouse/status")
lab.spawn("bridge", "mqtt", BROKER)
until("the bridge", lambda: ("rouse/status", "online") in status.seen)
until("the first deletion", lambda: not is_retained(TOPICS[0]))
verdict(within(20, lambda: not is_retained(TOPICS[-1])), "the last reading is deleted too", "the last reading is still retained, as ok")
