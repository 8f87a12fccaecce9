"""HTTP to the coordinators, for one thread."""

import contextlib
import http.client
import json

SILENCE_S = 3
LOST = 0  # The status of a call that got no answer.


class Api:
    def __init__(self, ports, token, silence_s=SILENCE_S):
        self.size = len(ports)
        self._headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        self._connections = [http.client.HTTPConnection("127.0.0.1", port, timeout=silence_s) for port in ports]

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for connection in self._connections:
            connection.close()

    def call(self, node, method, path, body=None, headers=None):
        connection = self._connections[node]
        try:
            connection.request(method, path, _encode(body), {**self._headers, **(headers or {})})
            response = connection.getresponse()
            if response.length is None and not response.chunked:
                raise http.client.IncompleteRead(b"")  # The connection ended among the headers.
            data = response.read()
            return response.status, data if response.getheader("Content-Type") == "application/gzip" else json.loads(data)
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            return LOST, {"error": repr(error)}

    def abandon(self, node, path, body):
        """Sends a request and hangs up without its answer."""
        connection = self._connections[node]
        with contextlib.suppress(OSError, http.client.HTTPException):
            connection.request("POST", path, json.dumps(body).encode(), self._headers)
        connection.close()

    def events(self, node, path, last_id):
        """Yields the fields of each server-sent event, and None for each keep-alive, until the stream breaks."""
        connection = self._connections[node]
        try:
            connection.request("GET", path, None, {**self._headers, **({"Last-Event-ID": last_id} if last_id else {})})
            response = connection.getresponse()
            fields = {}
            while response.status == 200 and (line := response.readline().decode()).endswith("\n"):
                name, _, value = line.rstrip("\r\n").partition(":")
                if name:
                    fields[name] = value.strip()
                elif line.startswith(":"):
                    yield None
                elif fields:
                    yield fields
                    fields = {}
        except (OSError, http.client.HTTPException):
            return
        finally:
            connection.close()


def _encode(body):
    return body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
