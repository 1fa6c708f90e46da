"""The dashboard's panel of a finished job does not change when the job is released.

With --control, the job is released before the page opens.
"""

import contextlib
import http.client
import json
import os
import re
import signal
import subprocess

from cluster_library import API_PORT, Cluster, print_log, run_main, wait_until


@contextlib.contextmanager
def open_dashboard(cluster, token, link=""):
    """Signs in on node 0 with headless Chromium. Yields a function that evaluates a JavaScript expression in the page."""
    host = cluster.get_host(0)
    driver = subprocess.Popen(
        ["chromedriver", "--port=0"],
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
        start_new_session=True,
        env={**os.environ, "TMPDIR": str(cluster.directory)},
    )
    try:
        port = next(
            int(match[1])
            for line in driver.stdout
            if (match := re.search(r"successfully on port (\d+)", line))
        )

        def send_command(path, parameters):
            with contextlib.closing(
                http.client.HTTPConnection("127.0.0.1", port, timeout=60)
            ) as connection:
                connection.request("POST", f"/session{path}", json.dumps(parameters))
                response = connection.getresponse()
                value = json.load(response)["value"]
            assert response.status == 200, value
            return value

        arguments = [
            "--headless",
            "--no-sandbox",
            "--disable-dev-shm-usage",
            "--no-proxy-server",
            "--disable-background-networking",
            "--disable-component-update",
            "--disable-sync",
            "--no-first-run",
            f"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE {host}",
            f"--user-data-dir={cluster.directory / 'profile'}",
        ]
        session = send_command(
            "", {"capabilities": {"alwaysMatch": {"goog:chromeOptions": {"args": arguments}}}}
        )["sessionId"]
        evaluate_expression = lambda expression: send_command(
            f"/{session}/execute/sync", {"script": f"return {expression}", "args": []}
        )
        send_command(f"/{session}/url", {"url": f"http://{host}:{API_PORT}/#{link}"})
        evaluate_expression(f"sessionStorage.setItem('hashfold-token', {json.dumps(token)})")
        send_command(f"/{session}/refresh", {})
        yield evaluate_expression
    finally:
        os.killpg(driver.pid, signal.SIGKILL)
        driver.wait()


def has_bug(is_control):
    with Cluster(5, 1) as cluster:
        lines = [
            {"name": "toolbox", "hash": cluster.put_module("toolbox")},
            {"name": "step", "procedure": "toolbox", "args": ["echo", "hello"]},
        ]
        job = cluster.submit_graph(lines)["job"]
        release_job = lambda: cluster.request_json("POST", f"/v1/jobs/{job}/release", b"")
        if is_control:
            release_job()
        with open_dashboard(cluster, cluster.operator_token, job) as evaluate_expression:
            get_panel_text = lambda: evaluate_expression("document.querySelector('#job').innerText")
            assert wait_until(lambda: "succeeded" in get_panel_text(), 20), get_panel_text()
            if not is_control:
                release_job()
            is_updated = wait_until(lambda: "released" in get_panel_text(), 15)
            print_log("the panel:", get_panel_text().split())
        return not is_updated


run_main(has_bug)
