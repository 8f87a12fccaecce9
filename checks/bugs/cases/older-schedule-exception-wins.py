"""An operator closes a theatre for two weeks with an exception. Later an edit of the site adds an exception that opens it around today.
Where exceptions overlap, the newest wins. --control adds the second exception with rouse set."""

from datetime import datetime, timedelta, timezone

from rig.case import CONTROL, until, verdict, within
from rig.lab import Lab, tables

day = lambda n: str(datetime.now(timezone.utc).date() + timedelta(n))
site = lambda more: tables("h/fan,h/gw,1,yes,yes\n", "h/fan,speed,actuator,number,0\n", f"""
schedule h/hours holds "mon-sun 00:00-24:00"{more}
rule air
when
  rd h/hours (?open)
do
  put h/fan ("speed", if ?open then 80 else 15)
end
""")
lab = Lab(site(""))
fan = lambda: lab.device("h/fan")[1].get("speed")
lab.start()
lab.devices("h/fan")
until("the fan", lambda: fan() == 80)
lab.run("set", "h/hours", "off", "--except", f"{day(-7)}..{day(7)}", "--why", "closed")
until("the setback", lambda: fan() == 15)
if CONTROL:
    lab.run("set", "h/hours", "00:00-24:00", "--except", f"{day(-1)}..{day(1)}", "--why", "open after all")
else:
    lab.write(site(f' except "{day(-1)}..{day(1)} 00:00-24:00"'))
    lab.run("plan", "site")
    lab.run("apply", "site")
good = lab.code != 0 or within(20, lambda: fan() == 80)
lab.run("settings")
got = f"the fan is at {fan()}"
verdict(good, "the newer exception wins, and the fan runs at 80", got)
