"""Without a majority of the nodes, a wrong token opens an empty dashboard instead of the sign-in form.

With --control, two of five nodes are killed instead of three.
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
        cluster.kill_nodes([3, 4] if is_control else [2, 3, 4])
        assert wait_until(lambda: cluster.is_ready(0) == is_control, 30), (
            f"the readiness of node 0 is not {is_control}"
        )
        wrong_token = cluster.operator_token[:-1] + (
            "1" if cluster.operator_token.endswith("0") else "0"
        )
        with open_dashboard(cluster, wrong_token) as evaluate_expression:
            is_closed = wait_until(
                lambda: evaluate_expression("!document.querySelector('main:not([hidden])')"), 20
            )
            print_log("the page:", evaluate_expression("document.body.innerText").split())
        return not is_closed


run_main(has_bug)
