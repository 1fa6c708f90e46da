"""A PUT that a proxy has delayed must not replace the object of a later command. Needs rclone.

The proxy removes the request's conditions, as a server does that ignores them. With `--control`, it
forwards the PUT before the second command.
"""

import contextlib
import http.client
import json
import os
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from array_library import IS_CONTROL, run_cases
from bucket_library import serve_bucket
from cluster_library import BINARY

TIMEOUT_S = 120
has_arrived, is_released, is_forwarded = (threading.Event() for _ in range(3))


class DelayingProxy(BaseHTTPRequestHandler):
    def forward_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        is_delayed = self.command == "PUT" and not has_arrived.is_set()
        if is_delayed:
            has_arrived.set()
            is_released.wait(TIMEOUT_S)
        headers = {name: value for name, value in self.headers.items() if name[:3].lower() != "if-"}
        connection = http.client.HTTPConnection(self.server.upstream_address)
        connection.request(self.command, self.path, body, headers)
        response = connection.getresponse()
        if is_delayed:
            is_forwarded.set()
        with contextlib.suppress(ConnectionError):
            self.send_response_only(response.status)
            for name, value in response.getheaders():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(response.read())

    do_GET = do_HEAD = do_PUT = forward_request


def create_write_command(directory, text):
    (directory / text).write_text(text)
    output = subprocess.check_output([BINARY, "put", directory / text, "--json"])
    return [BINARY, "get", json.loads(output)["hash"], "-o", "s3://bucket/result"]


def test_delayed_put(directory):
    with serve_bucket(directory, is_authenticated=False) as (_, options):
        proxy.upstream_address = options["storage_options"]["endpoint_url"].removeprefix("http://")
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        with subprocess.Popen(create_write_command(directory, "old")) as first_client:
            is_sent = has_arrived.wait(TIMEOUT_S)
            first_client.kill()
        assert is_sent, "the first command sent no PUT"
        if IS_CONTROL:
            is_released.set()
        subprocess.run(create_write_command(directory, "new"), check=True)
        is_released.set()
        assert is_forwarded.wait(TIMEOUT_S), "the delayed PUT was not forwarded"
        actual = (directory / "server/bucket/result").read_text()
        return actual == "new", f"expected 'new', got {actual!r}"


with ThreadingHTTPServer(("127.0.0.1", 0), DelayingProxy) as proxy:
    endpoint = f"http://127.0.0.1:{proxy.server_port}"
    os.environ.update(AWS_ENDPOINT_URL=endpoint, HASHFOLD_BUCKET_ENDPOINTS=endpoint)
    os.environ.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test")
    run_cases(test_delayed_put)
