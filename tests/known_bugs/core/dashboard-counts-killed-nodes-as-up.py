"""After three of five nodes are killed, a tenant's dashboard says "5 of 5 nodes are up; there is no leader" without a warning.

The leader is among the killed nodes, unless it serves the page. With --control, two followers are killed.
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
    with (
        Cluster(5, 1) as cluster,
        open_dashboard(cluster, cluster.create_token("tenant")) as evaluate_expression,
    ):
        # The page marks a section as stale when it cannot refresh it.
        get_summary = lambda: evaluate_expression(
            "document.querySelector('section:not(.stale) #nodes')?.innerText ?? ''"
        ).split("\n")[0]
        assert wait_until(lambda: "5 of 5 nodes are up" in get_summary(), 20), get_summary()
        leader = (
            wait_until(lambda: cluster.request_json("GET", "/v1/cluster")["leader"] is not None, 20)
            and cluster.get_leader()
        )
        nodes = sorted(cluster.members[1:], key=lambda index: index == leader)
        cluster.kill_nodes(nodes[:2] if is_control else nodes[1:])
        is_untrue = wait_until(
            lambda: "5 of 5 nodes are up; there is no leader" in get_summary(), 15
        )
        print_log("the summary:", get_summary())
        return bool(is_untrue)


run_main(has_bug)
