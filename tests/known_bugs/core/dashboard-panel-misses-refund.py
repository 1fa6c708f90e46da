"""The dashboard's panel of a finished job keeps its provisional price after the refund.

The job runs while three of seven nodes are down, and they then return. With --control, the page opens after the refund.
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


def create_lines(module_hash, salt):
    names = [f"step{index}" for index in range(500)]
    return [
        {"name": "toolbox", "hash": module_hash},
        {"name": "source", "procedure": "toolbox", "args": ["echo", "same"], "salt": salt},
        *(
            {
                "name": name,
                "procedure": "toolbox",
                "args": ["concatenate", name],
                "inputs": ["source"],
            }
            for name in names
        ),
        {
            "name": "length",
            "procedure": "toolbox",
            "args": ["length"],
            "inputs": names,
            "salt": salt,
        },
    ]


def has_bug(is_control):
    with Cluster(7, 1, ["--check-rate", "0"]) as cluster:
        assert cluster.wait_until_repaired(60), "ok-to-stop refuses"
        assert (
            cluster.submit_graph(create_lines(cluster.put_module("toolbox"), "first"))["state"]
            == "succeeded"
        )
        cluster.kill_nodes([4, 5, 6])
        report = cluster.submit_graph(create_lines(cluster.put_module("toolbox"), "second"))
        assert report["state"] == "succeeded" and report["is_price_provisional"], report
        get_status = lambda: cluster.request_json("GET", f"/v1/jobs/{report['job']}")

        def wait_for_refund():
            cluster.start_all_nodes()
            assert wait_until(lambda: not get_status()["is_price_provisional"], 40), (
                "the price is provisional after 40 s"
            )

        if is_control:
            wait_for_refund()
        with open_dashboard(cluster, cluster.operator_token, report["job"]) as evaluate_expression:
            get_panel_text = lambda: evaluate_expression("document.querySelector('#job').innerText")
            assert wait_until(lambda: "succeeded" in get_panel_text(), 20), get_panel_text()
            wait_for_refund()
            get_price_text = lambda: re.search(r"Price\s+(.*)", get_panel_text())[1]
            price = get_status()["price"]
            is_updated = wait_until(lambda: get_price_text() == f"{price} credits", 15)
            print_log(f"the final price is {price} credits, and the panel shows {get_price_text()}")
        return not is_updated


run_main(has_bug)
