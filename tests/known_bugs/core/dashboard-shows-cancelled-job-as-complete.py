"""The dashboard shows the progress of a job that was cancelled after 6 of 101 steps as "101 steps".

The seventh step of the chain is endless. With --control, the job is not cancelled.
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
        steps = [
            {
                "name": f"step{index}",
                "procedure": "toolbox",
                "args": ["spin", "forever" if index == 6 else "1", "increment"],
                "inputs": [f"step{index - 1}"] if index else [],
            }
            for index in range(101)
        ]
        job = cluster.submit_graph(
            [{"name": "toolbox", "hash": cluster.put_module("toolbox")}, *steps], wait="accepted"
        )["job"]
        assert wait_until(
            lambda: cluster.request_json("GET", f"/v1/jobs/{job}")["finished_step_count"] == 6, 30
        ), "finished_step_count is not 6"
        if not is_control:
            cluster.request_json("POST", f"/v1/jobs/{job}/cancel", b"")
        with open_dashboard(cluster, cluster.operator_token, job) as evaluate_expression:
            get_panel_text = lambda: evaluate_expression("document.querySelector('#job').innerText")
            assert wait_until(
                lambda: ("running" if is_control else "cancelled") in get_panel_text(), 20
            ), get_panel_text()
            progress = re.search(r"Progress\s+(.*)", get_panel_text())[1]
        print_log("Progress:", progress)
        return progress == "101 steps"


run_main(has_bug)
