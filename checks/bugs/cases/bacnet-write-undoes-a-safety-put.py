"""A front end opens the gas while the BACnet server's link to the coordinator stalls for a second. Meanwhile a person's safety put shuts the
gas. The write is older, so the gas must stay shut. With --control the write is made after the put, and the gas must open."""

import time
from concurrent.futures import ThreadPoolExecutor

from rig.bacnet import AO, served, start_server
from rig.case import CONTROL, staged, verdict, within
from rig.lab import Lab, tables
from rig.wires import Wire

shut = lambda: lab.commit('put h/gas ("open", 0)', priority="safety")
lab = Lab(tables("h/gas,h/gw,1,yes,yes\n", "", "bag h/notes\n")
          | {"points.csv": "device,point,role,type,initial,bacnet_open_s\nh/gas,open,actuator,number,0,600\n"})
lab.start()
lab.devices("h/gas")
link = Wire(lab.apis[1])
front_end = start_server(lab, "--server", link.url)
if CONTROL:
    shut()
link.stall(True)
answer = ThreadPoolExecutor().submit(front_end.write, served(AO, "h/gas open"), 100, 8)
time.sleep(1)
if not CONTROL:
    shut()
link.stall(False)
committed = answer.result() == "acknowledged"
staged(committed or within(5, lambda: "kept waiting" in lab.log("server")), lab.log("server"))
is_open = within(20 if committed else 2, lambda: "100" in str(lab.output("h/gas")))
verdict(is_open == CONTROL, "the gas opens only for a write that is newer than the safety put", f"{lab.acts('h/gas')} {answer.result()}")
