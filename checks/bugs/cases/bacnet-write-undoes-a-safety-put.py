"""A front end opens the gas while the BACnet server's link to the coordinator stalls for a second. Meanwhile a person's safety put shuts the
gas. The gas must stay shut, and the write be denied. With --control there is no put, and the gas must open."""

import time
from concurrent.futures import ThreadPoolExecutor

from rig.bacnet import AO, served, start_server
from rig.case import CONTROL, verdict, within
from rig.lab import Lab, tables
from rig.wires import Wire

ACCESS_DENIED = "error 40"

shut = lambda: lab.commit('put h/gas ("open", 0)', priority="safety")
lab = Lab(tables("h/gas,h/gw,1,yes,yes\n", "", "bag h/notes\n")
          | {"points.csv": "device,point,role,type,initial,bacnet_open_s\nh/gas,open,actuator,number,0,600\n"})
lab.start()
lab.devices("h/gas")
link = Wire(lab.apis[1])
front_end = start_server(lab, "--server", link.url)
link.stall(True)
answer = ThreadPoolExecutor().submit(front_end.write, served(AO, "h/gas open"), 100, 8)
time.sleep(1)
if not CONTROL:
    shut()
link.stall(False)
committed = answer.result() == "acknowledged"
is_open = within(20 if committed else 2, lambda: "100" in str(lab.output("h/gas")))
verdict(is_open == CONTROL and (CONTROL or answer.result() == ACCESS_DENIED), "a write is denied while the gas is latched", f"{lab.acts('h/gas')} {answer.result()}")
