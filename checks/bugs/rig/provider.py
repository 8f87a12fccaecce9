"""The OpenID provider of checks/demo, at which people sign in."""

import subprocess
import urllib.request

from ports import free_port

from .case import FOLDER, ROOT, installed, launch, skip_unless, until
from .wires import listens

SOURCES = ROOT / "checks/demo/provider"


class Provider:
    """It serves coordinator-1, whose API is at that port. Its group `ward` has the role of operator."""

    def __init__(self, api_port):
        skip_unless((SOURCES / "node_modules").is_dir(), f"run npm install in {SOURCES}")
        port, self.back = free_port(), f"http://127.0.0.1:{api_port}/console/"
        launch(installed("node"), SOURCES / "provider.js", str(port), self.back, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        until("the provider", lambda: listens(port))
        settings = FOLDER / "credentials/coordinator-1/sign-in.yaml"
        settings.touch(0o600)
        settings.write_text(f"issuer: http://127.0.0.1:{port}\nclient_id: public\ngroups:\n  ward: operator\n")

    def sign_in(self, send, person):
        """A new session. `send` is given a method, a path and a body, and gives the status and body of the answer."""
        begun = until("a sign-in", lambda: (got := send("POST", "/v1/sign-in/start", {"redirect_uri": self.back}))[0] == 200 and got[1])
        browser = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPCookieProcessor())
        response = browser.open(browser.open(begun["url"]).url + f"?login={person}%2Bward").url
        return send("POST", "/v1/sign-in/finish", {"redirect_uri": self.back, "verifier": begun["verifier"], "response": response})[1]
