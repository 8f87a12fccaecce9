"""Just enough of WebDriver to drive a headless Chromium, with nothing but the standard library."""

import base64
import json
import os
import re
import shutil
import urllib.error
import urllib.request

from campus import Program, until
from ports import free_port

LOOPBACK = urllib.request.build_opener(urllib.request.ProxyHandler({}))
TAB, ENTER, ESCAPE = "\ue004", "\ue007", "\ue00c"


class Refused(Exception):
    pass


class Browser:
    def __init__(self, scratch):
        self.downloads = scratch / "downloads"
        # Left to choose, the driver takes a port that is free in IPv6, and exits if it is taken in IPv4.
        port = free_port()
        self.driver = Program(scratch / "chromedriver.log", ["chromedriver", f"--port={port}"])
        try:
            self.driver.printed(f"successfully on port {port}")
            self.url = f"http://127.0.0.1:{port}/session"
            flags = ["--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--lang=en-US", "--disable-sync",
                     "--disable-background-networking", "--disable-component-update", "--window-size=1320,1150",
                     "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", f"--user-data-dir={scratch}/profile"]
            if os.geteuid() == 0:
                flags.append("--no-sandbox")
            saving = {"download.default_directory": str(self.downloads), "profile.default_content_setting_values.automatic_downloads": 1}
            wanted = {"goog:chromeOptions": {"binary": shutil.which("chromium"), "args": flags, "prefs": saving},
                      "goog:loggingPrefs": {"browser": "SEVERE"}}
            self.url += "/" + self.call("", {"capabilities": {"alwaysMatch": wanted}})["sessionId"]
        except BaseException:
            self.driver.stop()
            raise

    def call(self, path, body=None, method=None):
        data = None if body is None else json.dumps(body).encode()
        try:
            with LOOPBACK.open(urllib.request.Request(self.url + path, data, method=method), timeout=120) as answer:
                return json.load(answer)["value"]
        except urllib.error.HTTPError as failure:
            raise Refused(json.load(failure)["value"]["message"]) from None

    def open(self, url):
        self.call("/url", {"url": url})

    def evaluate(self, expression, *arguments):
        return self.call("/execute/sync", {"script": "return " + expression, "args": arguments})

    def texts(self, selector):
        return self.evaluate("[...document.querySelectorAll(arguments[0])].filter(e => e.checkVisibility())"
                             ".map(e => e.innerText ?? '')", selector)

    def await_text(self, selector, pattern):
        return until(f"{pattern!r} in {selector}", lambda: re.search(pattern, "\n".join(self.texts(selector))))

    def click(self, selector):
        self.act(selector, "click", {})

    def mouse(self, selector, clicks=0, pause_ms=0):
        """Moves the pointer to the element, and then clicks whatever is under it."""
        (x, y) = self.evaluate("(box => [box.x + box.width / 2, box.y + box.height / 2].map(Math.round))"
                               "(document.querySelector(arguments[0]).getBoundingClientRect())", selector)
        click = [{"type": "pointerDown", "button": 0}, {"type": "pointerUp", "button": 0}, {"type": "pause", "duration": pause_ms}]
        steps = [{"type": "pointerMove", "x": x, "y": y}, *click * clicks]
        self.call("/actions", {"actions": [{"type": "pointer", "id": "mouse", "actions": steps}]})

    def emulate(self, command, **parameters):
        self.call("/goog/cdp/execute", {"cmd": "Emulation." + command, "params": parameters})

    def type(self, selector, text):
        self.act(selector, "value", {"text": text})

    def enter(self, selector):
        """Gives the element the focus, and presses Enter."""
        self.type(selector, ENTER)

    def keys(self, *texts):
        """Types wherever the focus is."""
        steps = [{"type": move, "value": key} for key in "".join(texts) for move in ("keyDown", "keyUp")]
        self.call("/actions", {"actions": [{"type": "key", "id": "keyboard", "actions": steps}]})

    def take_download(self):
        (file,) = until("a download", lambda: [file for file in self.downloads.glob("*.csv") if file.stat().st_size])
        text = file.read_bytes().decode()
        file.unlink()
        return text

    def act(self, selector, action, body):
        def attempt():
            try:
                (element,) = self.call("/element", {"using": "css selector", "value": selector}).values()
                self.call(f"/element/{element}/{action}", body)
                return True
            except Refused as refusal:
                if not re.search("no such element|stale element|not interactable", str(refusal)):
                    raise
        until(selector, attempt)

    def errors(self):
        """What the browser has logged as severe since it was last asked: scripts, requests and the security policy."""
        return [entry["message"] for entry in self.call("/se/log", {"type": "browser"})]

    def screenshot(self, path):
        path.write_bytes(base64.b64decode(self.call("/screenshot")))

    def close(self):
        try:
            self.call("", method="DELETE")
        finally:
            self.driver.stop()
