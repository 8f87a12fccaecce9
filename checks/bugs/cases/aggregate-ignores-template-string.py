"""A template counts the tags that are in its lab, with count of ... ("at", "{lab}"), and ventilates an occupied lab.
--control writes the lab's name out."""

from rig.case import CONTROL, until, verdict, within
from rig.lab import Lab, tables

FILES = tables("h/lab-1/fan,h/gw,1,yes,yes\nh/lab-1/lamp,h/gw,1,yes,yes\nh/tag-1,h/gw,1,yes,yes\nh/tag-2,h/gw,1,yes,yes\n",
               "h/lab-1/fan,speed,actuator,number,0\nh/lab-1/lamp,on,actuator,boolean,false\nh/tag-1,at,sensor,string,outside\nh/tag-2,at,sensor,string,outside\n", """
rule air for lab in h/lab-*
when
  let ?people = count of h/tag-* ("at", "%s")
do
  put {lab}/fan ("speed", if ?people > 0 then 80 else 0)
end
rule light for lab in h/lab-*
when
  rd any h/tag-* ("at", "{lab}")
do
  put {lab}/lamp ("on", true)
end
""" % ("h/lab-1" if CONTROL else "{lab}"))
lab = Lab(FILES)
said = lab.run("check", "site")
if lab.code and "{lab}" in said:
    verdict(True, "the variable is filled in, or refused", "check refuses it")
lab.start()
lab.devices("h/lab-1/fan", "h/lab-1/lamp", "h/tag-1", "h/tag-2")
lab.sample("h/tag-1 at h/lab-1")
until("the rule with rd any", lambda: "true" in (lab.output("h/lab-1/lamp") or ""))
good = within(30, lambda: "80" in (lab.output("h/lab-1/fan") or ""))
got = f"the tag shows {lab.device('h/tag-1')[1]}, the fan {lab.device('h/lab-1/fan')[1]}"
verdict(good, "the count is 1, and the fan runs at 80", got)
