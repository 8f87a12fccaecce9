"""A stopped Modbus fan takes 80, and its gateway is killed before the answer. Somebody stops the fan at its panel, and the gateway
returns after 20 s. With --control the gateway has seen the fan run."""

import threading
import time

from rig.case import CONTROL, until, verdict, within
from rig.lab import Lab
from rig.modbus import Equipment, plant

SPEED, killed = (1, "holding", 0), threading.Event()


class Fan(Equipment):
    def answer(self, unit, pdu):
        answer = super().answer(unit, pdu)
        if self.words[SPEED] and not CONTROL:
            killed.wait()
        return answer


fan = Fan()
lab = Lab(plant(fan, ["h/fan,speed"], [], "bag h/notes\n"))
lab.start()
until("the fan", lambda: lab.device("h/fan")[0] == "ok")
lab.commit('put h/fan ("speed", 80)', key="start", deadline_ms=20000)
until("the start", lambda: lab.parts("start") == ["applied"] if CONTROL else fan.words[SPEED])
lab.kill("gateway")
killed.set()
time.sleep(20)
fan.words[SPEED] = 0
lab.gateway()
within(90, lambda: fan.words[SPEED] or lab.device("h/fan")[0] == "override")
found = fan.words[SPEED], lab.device("h/fan")[0]
if not CONTROL:
    lab.commit('put h/fan ("speed", 0)', priority="safety", key="stop", deadline_ms=20000)
    until("the safety stop", lambda: lab.parts("stop") == ["applied"])
verdict(found == (0, "override"), "the fan stays stopped, and shows override", f"its speed and health are {found}")
