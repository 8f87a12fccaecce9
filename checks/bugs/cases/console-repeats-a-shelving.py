"""Ann shelves an alarm in the console. That takes effect, but the answer is lost on the way to her browser. Bob sees the shelved alarm,
unshelves it, and is answered. Ann's console then asks again by itself. With --control her answer arrives."""

import atexit

from browser import ENTER, TAB, Browser
from rig.case import CONTROL, FOLDER, installed, need, until, verdict
from rig.lab import Lab, tables
from rig.wires import Wire


class LosingWire(Wire):
    """It loses the first answer that names an alarm."""

    has_lost = CONTROL

    def carry(self, data, sink, is_request):
        if not is_request and not self.has_lost and b'{"name":"1"}' in data.replace(b" ", b""):
            self.has_lost = True
        else:
            sink.sendall(data)


installed("chromedriver")
lab = Lab(tables("h/fan,h/gw,1,yes,yes\n", "h/fan,speed,actuator,number,0\n", "bag h/notes\n"))
lab.start(gateway=False)
lab.commit('put h/notes (1)\nalarm "the freezer is warm"')
alarm = lambda: lab.alarms("freezer")[0]
link, browser = LosingWire(lab.apis[1]), Browser(FOLDER)
atexit.register(browser.close)
browser.open(link.url + "/console/#alarms")
browser.type("#token", lab.call("POST", "/v1/tokens", {"name": "ann", "role": "operator"})["secret"] + "\n")
until("the form", lambda: browser.enter(f"[data-action=shelve][data-id='{alarm()['id']}']") or browser.texts("dialog"))
browser.keys(TAB, "defrosting", ENTER)
until("the shelving", lambda: alarm().get("shelved"))
need(lab.request("POST", "/v1/alarms/unshelve", {"building": "h", "id": alarm()["id"]})[0] == 200, "Bob's order")
browser.await_text(".outcome", r"(?m)^done|refused")
lab.run("audit", "--kind", "action")
verdict(not alarm().get("shelved"), "Bob's answered order, which came after Ann's had taken effect, stands", f"the shelving is {alarm().get('shelved')}")
