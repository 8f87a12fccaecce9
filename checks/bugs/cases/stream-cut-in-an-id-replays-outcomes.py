"""'rouse watch' follows the stream through nginx with its default settings. The connection behind nginx ends in the middle of an event's id,
as it may when a coordinator dies or cuts off a slow reader. With --control it ends in the middle of the event's data.
"""

import json
import threading
import time

from ports import free_port
from rig.case import CONTROL, FOLDER, installed, need, until, verdict
from rig.lab import Lab
from rig.wires import Wire

NGINX = installed("nginx")
was_cut = threading.Event()


class CuttingWire(Wire):
    def carry(self, data, sink, is_request):
        at = data.find(b'"key":"cut"')
        if at < 0 or was_cut.is_set():
            return sink.sendall(data)
        sink.sendall(data[:at if CONTROL else data.index(b",", data.index(b"\nid: ", at))])
        was_cut.set()
        raise ConnectionResetError


lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": "device,gateway,wake_period_s,on_demand\nh/co2,h/gw,1,yes\nannex/co2,h/gw,1,yes\n",
    "points.csv": "device,point,role,type,initial\nh/co2,ppm,sensor,number,400\nannex/co2,ppm,sensor,number,400\n",
    "rules/a.rules": "bag h/notes\n",
})
lab.start(gateway=False)
wire, proxy = CuttingWire(lab.apis[1]), f"127.0.0.1:{free_port()}"
folders = " ".join(f"{kind}_temp_path {FOLDER}/{kind};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
lab.write({"nginx.conf": f"daemon off; master_process off; pid {FOLDER}/nginx.pid; error_log stderr; events {{}} http {{ access_log off; {folders}"
                         f" server {{ listen {proxy}; location / {{ proxy_pass {wire.url}/; }} }} }}"}, ".")
lab.spawn("nginx", "-e", "stderr", "-c", lab.path("nginx.conf"), program=NGINX)
commit = lambda key: lab.commit("put h/notes (1)", key=key)
shown = lambda: [json.loads(line)["key"] for line in list(lab.lines)]
for number in range(3):
    commit(f"before-the-watch-{number}")
lab.spawn("watch", "watch", "--json", "--server", f"http://{proxy}", "--patience", "30", show=True)
until("the watch", lambda: commit(f"probe-{time.time()}") and len(shown()) > 5)
for key in ("first", "second", "cut", "last"):
    commit(key)
    until(key, lambda: key in shown())
need(was_cut.is_set(), "the stream was not cut")
keys = [key for key in shown() if not key.startswith("probe")]
verdict(keys == ["first", "second", "cut", "last"], "each later outcome once, in order", keys)
