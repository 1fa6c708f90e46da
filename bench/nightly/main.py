#!/usr/bin/env python3
"""Measures the nightly graph on a cluster of real machines. See docs/benchmark.md.

`configure` writes a directory to copy to every host. Each other phase is started on all hosts at
once, with the same arguments except --host, and ends when it has ended on all of them. So one
command can run several phases.
"""

import argparse
import socket
import subprocess
from pathlib import Path

from cases import CASE_NAMES, create_case
from context import Context
from driver import Driver
from hardware import drop_page_cache
from layout import DEDICATED_NODE_COUNT, GATEWAY_INDEXES, Api, Layout
from server import Server

STEPS_PER_NODE = 200
BYTES_PER_NODE = 300_000_000


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__)
    add_option = parser.add_argument
    add_option("--configuration", type=Path, required=True, help="written by `configure`")
    add_option("--binaries", type=Path, required=True, help="holds hashfold and hashfold-bench")
    add_option("--state", type=Path, default=Path("state"), help="for the nodes' data")
    add_option("--output", type=Path, default=Path("output"), help="for logs and results")
    add_option("--host", default=socket.gethostname(), help="this host's name in the layout")
    add_phase = parser.add_subparsers(dest="phase", required=True).add_parser

    add_option = add_phase("configure", help="write the layout and credentials").add_argument
    add_option("--hosts", nargs="+", required=True, help="the hosts that run nodes")
    add_option("--driver", required=True, help="the host that submits jobs; 4 cores are enough")
    add_option("--node-count", type=int, help="default: one node for each host")
    add_option("--slots", type=int, default=1, help="of each node")
    add_option("--first-port", type=int, default=7400, help="the hosts also use the three before")
    add_option("--steps", type=int, help=f"default: {STEPS_PER_NODE} for each node")
    add_option("--data-bytes", type=int, help=f"default: {BYTES_PER_NODE} for each node")
    add_option("--heavy-work", type=int, default=3500, help="--work of the heavy graph")

    add_phase("hardware", help="measure the links and disks, for the limits")
    add_phase("drop-caches", help="empty the page caches; needs root")
    add_phase("start", help="start the nodes that do not run")
    add_phase("stripe-results", help="store large results as stripes from now on")
    add_phase("idle", help="measure the CPU time of an idle leader and worker")
    upload = add_phase("upload", help="upload the inputs, and evaluate the graph natively")
    run = add_phase("run", help="run the graph with new salts")
    for phase in upload, run:
        phase.add_argument("case", choices=CASE_NAMES)
    protect = add_phase("protect", help="pack a graph's inputs, and run it")
    add_phase("latency", help="run one-step jobs")
    failover = add_phase(
        "failover", help="run the heavy graph; kill its coordinator and the leader"
    )
    minority = add_phase("minority", help="run the heavy graph; stop the largest minority")
    churn = add_phase("churn", help="run a graph while 4%% of the nodes are down")
    churn.add_argument("--seconds", type=float, default=90, help="for which nodes are down")
    for phase in protect, churn:
        phase.add_argument("case", choices=CASE_NAMES, nargs="?", default="light")
    for phase in failover, minority:
        phase.set_defaults(case="heavy")
    for phase in run, failover, churn:
        phase.add_argument("--repeats", type=int, default=3)
    for phase in failover, minority:
        phase.add_argument("--delay-seconds", type=float, default=15, help="from the job's start")
    add_phase("events", help="print elections, changes of liveness, and errors")
    add_phase("destroy", help="stop the nodes and delete their data")
    return parser


def write_configuration(arguments: argparse.Namespace) -> None:
    hosts, node_count = arguments.hosts, arguments.node_count or len(arguments.hosts)
    if not DEDICATED_NODE_COUNT < len(hosts) <= node_count:
        raise SystemExit(
            f"--hosts has {len(hosts)} hosts, expected 5 to {node_count} (--node-count)"
        )
    if len({*hosts, arguments.driver}) <= len(hosts):
        raise SystemExit("--hosts and --driver must not repeat a host")
    command = [arguments.binaries / "hashfold", "cluster", "create-credentials"]
    subprocess.run([*command, arguments.configuration], check=True, stdout=subprocess.DEVNULL)
    layout = Layout(
        hosts=hosts,
        driver=arguments.driver,
        node_count=node_count,
        slot_count=arguments.slots,
        first_port=arguments.first_port,
        step_count=arguments.steps or STEPS_PER_NODE * node_count,
        data_bytes=arguments.data_bytes or BYTES_PER_NODE * node_count,
        heavy_work=arguments.heavy_work,
    )
    layout.write_file(arguments.configuration / "layout.json")


def run_driver_phase(driver: Driver, arguments: argparse.Namespace) -> None:
    match arguments.phase:
        case "hardware":
            driver.record_hardware()
        case "start":
            driver.wait_for_cluster()
        case "stripe-results":
            command = ["hashfold", "cluster", "storage-policy", "--results", "stripes"]
            driver.context.run_client(command, GATEWAY_INDEXES)
        case "idle":
            driver.measure_idle_nodes()
        case "upload":
            driver.collect_manifests(arguments.case)
        case "run":
            for _ in range(arguments.repeats):
                driver.measure_job(arguments.case)
        case "protect":
            driver.print_record(driver.run_job("protect", arguments.case, GATEWAY_INDEXES[:1]))
        case "latency":
            driver.measure_latency()
        case "failover":
            for _ in range(arguments.repeats):
                driver.print_record(driver.run_job("failover", arguments.case, GATEWAY_INDEXES))
                driver.wait_for_cluster()
        case "churn":
            driver.wait_for_down_nodes()
            for _ in range(arguments.repeats):
                driver.print_record(driver.run_job("churn", arguments.case, GATEWAY_INDEXES[:1]))
        case "minority":
            driver.print_record(driver.run_job("minority", arguments.case, GATEWAY_INDEXES))


def run_server_phase(server: Server, arguments: argparse.Namespace) -> None:
    match arguments.phase:
        case "hardware":
            server.measure_hardware()
        case "drop-caches":
            drop_page_cache()
        case "start":
            server.start_nodes()
        case "upload":
            server.upload_shard(arguments.case)
        case "failover":
            server.kill_coordinators_and_leaders(arguments.delay_seconds, arguments.repeats)
        case "churn":
            server.follow_churn(arguments.seconds)
        case "minority":
            server.stop_minority(arguments.delay_seconds)
        case "events":
            server.print_events()
        case "destroy":
            server.destroy_nodes(server.indexes)


def main() -> None:
    arguments = create_parser().parse_args()
    if arguments.phase == "configure":
        return write_configuration(arguments)
    layout = Layout.read_file(arguments.configuration / "layout.json")
    if arguments.host not in (layout.driver, *layout.hosts):
        return
    for directory in arguments.state, arguments.output:
        directory.mkdir(parents=True, exist_ok=True)
    directories = (
        path.resolve() for path in (arguments.binaries, arguments.state, arguments.output)
    )
    api = Api(layout, arguments.configuration.resolve())
    context = Context(layout, api, arguments.host, *directories)
    if "case" in arguments:
        arguments.case = create_case(arguments.case, layout)
    if arguments.host == layout.driver:
        run_driver_phase(Driver(context), arguments)
    else:
        run_server_phase(Server(context), arguments)
    context.gather_values()


if __name__ == "__main__":
    main()
