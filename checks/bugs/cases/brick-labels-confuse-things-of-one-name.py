"""A Brick model has an AHU1 in each of two namespaces, each feeding its own box. After the import, a rule for what feeds the first box must not
take the second too. With --control the second is called AHU2.
"""

import csv
import json

from rig.case import CONTROL, verdict
from rig.lab import Lab

lab = Lab({})
lab.write({"model.ttl": f"""@prefix brick: <https://brickschema.org/schema/Brick#> .
@prefix north: <urn:north#> .
@prefix south: <urn:south#> .
north:AHU1 a brick:AHU ; brick:feeds north:VAV1 .
south:{"AHU2" if CONTROL else "AHU1"} a brick:AHU ; brick:feeds south:VAV2 .
north:VAV1 a brick:VAV ; brick:hasPoint north:damper .
south:VAV2 a brick:VAV ; brick:hasPoint south:damper .
north:damper a brick:Damper_Position_Command .
south:damper a brick:Damper_Position_Command .
"""}, ".")
lab.must("import", "brick", "model.ttl", "--out", "site")
with open(lab.path("site/devices.csv")) as table:
    feeder = next(row["fed_by"] for row in csv.DictReader(table) if row["device"] == "main/VAV1")
lab.write({"rules/smoke.rules": f'bag main/smoke\nrule shut for device box in main/* where fed_by = "{feeder}"\n'
                                'when\n  rd main/smoke (true)\ndo\n  put {box} ("damper", 0)\nend\n'})
rules = json.loads(lab.must("check", "site", "--json").splitlines()[-1])["rules"]
verdict(rules == 1, "the rule shuts one box", f"it shuts {rules}")
