"""A rule whose name has no zone raises an alarm that names a ward. That ward's operator, who may acknowledge it through the API, opens the
console's alarms. With --control she is an operator of the whole building."""

import atexit

from browser import Browser
from rig.case import CONTROL, FOLDER, installed, need, until, verdict
from rig.lab import Lab, tables

installed("chromedriver")
lab = Lab(tables("h/ward/fan,h/gw,1,yes,yes\n", "h/ward/fan,speed,actuator,number,0\n",
                 'bag h/hot holds ("h/ward/room-1")\nrule heat; when; rd h/hot (?room); do; alarm "too hot in", ?room; end\n'))
lab.start(gateway=False)
alarm = until("the alarm", lambda: lab.alarms("too hot"))[0]
token = lab.call("POST", "/v1/tokens", {"name": "ann", "role": "operator@h" if CONTROL else "operator@h/ward"})["secret"]
browser = Browser(FOLDER)
atexit.register(browser.close)
browser.open(f"http://127.0.0.1:{lab.apis[1]}/console/#alarms")
browser.type("#token", token + "\n")
browser.await_text("tbody", "too hot in h/ward/room-1")
offered = browser.texts(f"button[data-id='{alarm['id']}']")
order = {"building": "h", "id": alarm["id"], "why": "seen"}
allowed = [label for label, more in (("Acknowledge", {}), ("Shelve", {"for_ms": 1000}))
           if lab.request("POST", "/v1/alarms/" + label.lower(), order | more, token)[0] == 200]
need("Acknowledge" in allowed, "the API refused her")
verdict(offered == allowed, f"the console offers what the API allows: {allowed}", f"it offers {offered}")
