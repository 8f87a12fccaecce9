"""Coordinator-1 has been upgraded, and the other two still run 0.4.0. Ann has a form open in coordinator-1's console when that node is
killed. She submits it, and the console goes on at another coordinator. The form overrides a fan, or in the variant shelves an alarm.
With --control all coordinators are new."""

import atexit
import os
import re
import signal

from browser import ENTER, TAB, Browser
from rig.case import CONTROL, FOLDER, ROUSE, installed, skip_unless, until, variant, verdict
from rig.lab import Lab, tables

skip_unless(os.environ.get("ROUSE_0_4_0"), "set ROUSE_0_4_0 to the launcher of a build of 0.4.0")
installed("chromedriver")
lab = Lab(tables("h/fan,h/gw,1,yes,yes\n", "h/fan,speed,actuator,number,0\n", "bag h/notes\n"), nodes=3)
lab.program = ROUSE if CONTROL else os.environ["ROUSE_0_4_0"]
lab.start()
lab.program = ROUSE
lab.kill("c1")
lab.coordinator(1)
lab.devices("h/fan")
lab.commit('put h/notes (1)\nalarm "the freezer is warm"')
until("coordinator-1 to see the others", lambda: (status := lab.call("GET", "/v1/status")).get("node") == "coordinator-1"
      and all(node["up"] and node["url"] for node in status["coordinators"]))
browser = Browser(FOLDER)
atexit.register(browser.close)
page, button, fields = ("alarms?search=freezer", "[data-action=shelve]", [TAB]) if variant("shelve") else ("points?search=fan", "[aria-label^=Override]", [TAB, TAB])
browser.open(f"http://127.0.0.1:{lab.apis[1]}/console/#{page}")
browser.type("#token", lab.call("POST", "/v1/tokens", {"name": "ann", "role": "operator"})["secret"] + "\n")
until("the form", lambda: browser.enter(button) or browser.texts("dialog"))
browser.keys(*fields, "defrosting")
lab.procs["c1"].send_signal(signal.SIGSTOP)
browser.keys(ENTER)
lab.kill("c1")
browser.await_text(".outcome", r"(?m)^(done|committed|aborted|refused)|may or may not")
shown = " ".join(browser.texts(".outcome")[0].split())
blocked = [error for error in browser.errors() if "CORS" in error]
verdict(re.search(" (done|committed|aborted) ", shown), "another coordinator takes the request", f"{shown} {blocked[:1]}")
