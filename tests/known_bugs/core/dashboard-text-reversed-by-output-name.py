"""U+202E in the name of a failing output reverses the dashboard's own word "failed".

With --control, the name has no such character.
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
    # The horizontal positions of the first and the last letter of "failed" in the title of the failure.
    positions_expression = """(() => {
        const walker = document.createTreeWalker(document.querySelector('#job li'), NodeFilter.SHOW_TEXT);
        while (walker.nextNode() && !walker.currentNode.data.includes('failed'));
        const node = walker.currentNode, range = document.createRange();
        return [0, 5].map((offset) => {
            range.setStart(node, node.data.indexOf('failed') + offset);
            range.setEnd(node, node.data.indexOf('failed') + offset + 1);
            return range.getBoundingClientRect().left;
        });
    })()"""
    with Cluster(5, 1) as cluster:
        step = {
            "name": "report" if is_control else "re\u202eport",
            "procedure": "toolbox",
            "args": ["exit", "1"],
        }
        job = cluster.submit_graph(
            [{"name": "toolbox", "hash": cluster.put_module("toolbox")}, step]
        )["job"]
        with open_dashboard(cluster, cluster.operator_token, job) as evaluate_expression:
            assert wait_until(
                lambda: evaluate_expression("Boolean(document.querySelector('#job li'))"), 20
            ), "the panel lists no failure"
            first_position, last_position = evaluate_expression(positions_expression)
        print_log(f'"f" is at x = {first_position}, and "d" at x = {last_position}')
        assert first_position != last_position, "the text has no layout"
        return first_position > last_position


run_main(has_bug)
