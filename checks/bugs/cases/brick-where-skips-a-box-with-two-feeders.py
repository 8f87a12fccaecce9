"""A Brick model has three air boxes. ahu_2 feeds vav_2 and vav_3, and ahu_1 feeds vav_1 and vav_2 as well. The model is imported,
and a safety rule shuts every box 'where fed_by = "ahu_2"' when ahu_2 sees smoke. With --control ahu_1 feeds vav_1 alone."""

from rig.case import CONTROL, until, verdict, within
from rig.lab import Lab

MODEL = f"""@prefix brick: <https://brickschema.org/schema/Brick#> .
@prefix b: <http://building.invalid/> .
b:ahu_1 a brick:AHU ; brick:feeds b:vav_1{"" if CONTROL else ", b:vav_2"} .
b:ahu_2 a brick:AHU ; brick:feeds b:vav_2, b:vav_3 ; brick:hasPoint b:smoke .
b:smoke a brick:Smoke_Alarm .
""" + "".join(f"""b:vav_{n} a brick:VAV ; brick:hasPoint <http://building.invalid/vav_{n}/damper> .
<http://building.invalid/vav_{n}/damper> a brick:Damper_Position_Command .
""" for n in (1, 2, 3))
WHERE = 'fed_by = "ahu_2"'
lab = Lab({})
lab.write({"model.ttl": MODEL}, ".")
lab.must("import", "brick", "model.ttl", "--out", "site", "--building", "h")
print(open(lab.path("site/devices.csv")).read())
lab.write({"rules/smoke.rules": f'rule smoke\n  priority safety\n  deadline 20s\nwhen\n  rd h/ahu_2 ("smoke", true)\ndo\n  put h/vav_* ("damper", 0) where {WHERE}\nend\n'})
checked = lab.run("check", "site")
if "vav_2" in checked:
    verdict(True, "vav_2 is shut, or check says that it is left out", checked)
lab.start()
lab.devices("h/ahu_2", "h/vav_1", "h/vav_2", "h/vav_3")
lab.sample("h/ahu_2 smoke true")
until("the rule", lambda: lab.output("h/vav_3"))
within(16, lambda: lab.output("h/vav_2"))
shut = [name for name in ("vav_1", "vav_2", "vav_3") if lab.output("h/" + name)]
verdict(shut == ["vav_2", "vav_3"], "vav_2 and vav_3 are shut, or check says that one is left out", f"shut: {shut}; check said: {checked.strip()}")
