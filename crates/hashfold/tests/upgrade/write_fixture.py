#!/usr/bin/env python3
"""Writes the upgrade fixture of a release: a stopped cluster, with the answers that it gave.

Usage: write_fixture.py BINARY OUTPUT.tar.xz

Run it once for each release, with that release's binary. Never replace an existing fixture.
The archive's CA key and tokens protect nothing but the fixture.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tarfile
import tempfile
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

Record = dict[str, Any]

MODULE_DIRECTORY = Path(__file__).resolve().parents[4] / "procedures/modules"
# A stripe needs so many. The fixtures before 84dff27 have seven.
NODE_COUNT = 16
# Above the ports that tests use, since upgraded nodes first dial their old addresses.
FIRST_PORT = 32_700
# Each adds about 8 KB to the control log, whose first checkpoint is at 16 MiB.
FILLER_JOB_COUNT = 2200


def create_step(name: str, command: str, *inputs: str, **fields: Any) -> Record:
    line = {"name": name, "procedure": "toolbox", "args": command.split(), "inputs": inputs}
    return line | fields


class FixtureWriter:
    """Drives a cluster in the working directory, and collects the contents of expected.json."""

    def __init__(self, binary: Path) -> None:
        self.binary = binary
        self.tokens: dict[str, str] = {}
        self.queries: list[Record] = []
        self.graphs: list[Record] = []
        self.uploads: list[Record] = []
        self.owners: list[Record] = []

    def run_command(self, token: str | None, *arguments: str, status: int = 0) -> list[Record]:
        environment = {"HASHFOLD_CLUSTER": "cluster", "HASHFOLD_FIRST_PORT": str(FIRST_PORT)}
        # The unfinished job has more steps.
        environment["HASHFOLD_MIN_PARTITIONED_STEPS"] = "64"
        if token:
            environment["HASHFOLD_TOKEN"] = self.tokens[token]
        command = [str(self.binary), "--json", *arguments]
        process = subprocess.run(command, env=environment, capture_output=True, text=True)
        if process.returncode != status:
            sys.exit(
                f"{arguments} exited with {process.returncode}: {process.stdout}{process.stderr}"
            )
        return [json.loads(line) for line in process.stdout.splitlines()]

    def add_query(self, token: str | None, *arguments: str, status: int = 0) -> None:
        self.queries.append({"token": token, "arguments": arguments, "status": status})

    def create_token(self, name: str, tenant: str, role: str) -> None:
        records = self.run_command(None, "token", "create", "--tenant", tenant, "--role", role)
        self.tokens[name] = records[0]["token"]

    def put_path(self, token: str, path: str) -> str:
        return str(self.run_command(token, "put", path)[0]["hash"])

    def keep_upload(self, token: str, path: str) -> None:
        self.uploads.append({"token": token, "path": path, "hash": self.put_path(token, path)})

    def run_graph(self, token: str, path: str) -> list[Record]:
        """Runs a graph whose steps all succeed, and returns its steps' names and hashes."""
        job = self.run_command(token, "run", path)[-1]["job"]
        steps = self.run_command(None, "hash", path)
        self.graphs.append({"token": token, "path": path})
        self.add_query(token, "wait", job)
        self.add_query(token, "lookup", *(step["computation"] for step in steps))
        return steps

    def fill_control_log(self) -> None:
        lines = [
            {"name": "text", "text": "ab"},
            {"name": "x" * 3900, "select": "text", "offset": 0, "length": 1},
        ]
        body = "\n".join(map(json.dumps, lines)).encode()
        endpoint = self.run_command(None, "cluster", "status")[0]["endpoint"]
        headers = {"Authorization": f"Bearer {self.tokens['filler']}"}
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

        def run_job(index: int) -> None:
            url = f"{endpoint}/v1/jobs?job={index:032x}&wait=finished"
            opener.open(urllib.request.Request(url, body, headers)).close()

        with ThreadPoolExecutor(8) as executor:
            list(executor.map(run_job, range(FILLER_JOB_COUNT)))

    def write_history(self, name: str) -> None:
        """Gives the tenants `name` and `name`-peer uploads, deletions, jobs and bundles."""
        peer = f"{name}-peer"
        for tenant in [name, peer]:
            self.create_token(tenant, tenant, "submitter")
        self.create_token(f"{name}-auditor", name, "auditor")
        self.create_token(f"{name}-revoked", name, "admin")
        self.run_command(None, "token", "revoke", self.tokens[f"{name}-revoked"])
        self.run_command(None, "tenant", "set-quotas", name, "--storage-bytes", "1000000000")
        for path in ["blob", "deleted", "shared", "tree/a", "tree/inner/b", "old/a", "old/c"]:
            write_file(f"{name}/{path}", f"{name} {Path(path).name}")
        write_file(f"{name}/large", name.ljust(16) * 70_000)
        write_file(f"{name}/numbers/a", "100")
        write_file(f"{name}/numbers/inner/b", "20")
        write_file(f"{name}/seven", f"{7:0{len(name)}}")
        for path in ["blob", "large", "tree"]:
            self.keep_upload(name, f"{name}/{path}")
        self.keep_upload(peer, f"{name}/shared")

        limited = create_step("large", f"allocate 20000000 sum {len(name)}")
        consumer = create_step("next", "increment", "large")
        low_limits = {"limits": {"memory_bytes": 16 << 20}}
        path = write_graph(f"{name}-low", limited | low_limits, consumer)
        failed_job = self.run_command(name, "run", path, status=1)[-1]["job"]
        self.add_query(name, "wait", failed_job, status=1)
        steps = self.run_graph(name, write_graph(f"{name}-high", limited, consumer))
        # The receipt has the limit of the failed job. It makes the result of `large` durable.
        if name == "logged":
            self.run_command(name, "export", steps[0]["computation"], "-o", "logged-large.bundle")

        # The first job of `inner` returns nothing, and names an upload that is then deleted.
        inner = create_step("inner", "increment", "seven")
        aborted = create_step("aborted", "spin forever", "inner", limits={"fuel": 1000})
        upload = {"name": "seven", "file": f"{name}/seven"}
        path = write_graph(f"{name}-upload", upload, inner, aborted)
        self.run_command(name, "run", path, status=1)
        literal = {"name": "seven", "text": Path(f"{name}/seven").read_text()}
        outer = create_step("outer", f"sum {len(name)}", "inner")
        self.run_graph(name, write_graph(f"{name}-literal", literal, inner, outer))

        deleted_paths = ["deleted", "shared", "old/c", "old", "seven"]
        hashes = [self.put_path(name, f"{name}/{path}") for path in deleted_paths]
        self.run_command(name, "delete", "--recursive", *hashes)
        for hash in [*hashes, self.uploads[-1]["hash"]]:
            self.add_query(name, "get", hash, "-o", "absent", status=2)
        self.add_query(peer, "get", self.uploads[-2]["hash"], "-o", "absent", status=2)

        recursion = {"procedure": "recursion", "salt": name}
        path = write_graph(
            f"{name}-mixed",
            {"name": "recursion", "file": "recursion.wasm"},
            {"name": "numbers", "file": f"{name}/numbers"},
            {"name": "b", "select": "numbers", "path": "inner/b"},
            create_step("awaits", f"await-all {len(name)}", **recursion),
            create_step("calls", f"countdown {len(name)}", **recursion),
            create_step("parts", "split 2", "calls", result="directory"),
            create_step("length", "length", "parts"),
            create_step("total", f"sum {len(name)}", "numbers", "b", "awaits", "length"),
        )
        total = self.run_graph(name, path)[-1]["computation"]
        # The peer gets these steps from the memo table.
        self.run_graph(peer, path)
        self.run_command(name, "export", total, "--ancestry", "-o", f"{name}-total.bundle")

        # This description is too large for a log entry.
        leaves = [create_step(f"leaf-{i}", f"sum {i}", salt=name * 40) for i in range(24)]
        root = create_step("root", "sum", *(leaf["name"] for leaf in leaves))
        self.run_graph(name, write_graph(f"{name}-wide", *leaves, root))

        path = write_graph(f"{name}-failing", create_step("failing", f"exit 3 {name}"))
        failure = self.run_command(name, "run", path, status=1)[0]["computation"]
        self.add_query(name, "lookup", failure, status=1)
        path = write_graph(f"{name}-endless", create_step("endless", f"spin forever {name}"))
        job = self.run_command(name, "submit", path)[0]["job"]
        self.run_command(name, "cancel", job)
        self.add_query(name, "status", job)

        for token in [f"{name}-auditor", peer]:
            self.add_query(token, "usage")
        self.add_query(f"{name}-auditor", "put", f"{name}/blob", status=2)
        self.add_query(f"{name}-revoked", "jobs", status=2)

    def write_refs_and_shares(self, name: str) -> None:
        """Gives `name`-owner refs and limits, and shares its jobs with `name`-recipient."""
        owner, recipient = f"{name}-owner", f"{name}-recipient"
        for tenant in [owner, recipient]:
            self.create_token(tenant, tenant, "submitter")
        limits = ["--weight", "7", "--monthly-credits", "1000000000"]
        self.run_command(None, "tenant", "set-quotas", owner, *limits)
        write_file(f"{owner}/script", f"{owner} script")
        options = ["--attach", f"{owner}/script", "--label", name, "--priority", "high"]
        jobs: dict[str, str] = {}
        results = {}
        for kind in ["shared", "deferred", "unshared", "released"]:
            step = create_step("step", f"sum {len(name)}000 {len(kind) + len(jobs) * 10}")
            path = write_graph(f"{owner}-{kind}", step)
            result, *_, status = self.run_command(owner, "run", path, *options)
            jobs[kind], results[kind] = status["job"], result
        for kind in ["shared", "deferred", "unshared"]:
            expiry = ["--expire-after", "100y"] if kind == "shared" else []
            self.run_command(owner, "share", jobs[kind], "--with", recipient, *expiry)
        self.run_command(owner, "unshare", jobs["unshared"], "--with", recipient)

        # After the release, only version 2 retains its object. No later version gets the number 3.
        for kind in ["shared", "released", "unshared"]:
            self.run_command(owner, "ref", "set", "audit/sum", results[kind]["result"])
        self.run_command(owner, "ref", "delete", "audit/sum@3")
        for kind in ["deferred", "released"]:
            self.run_command(owner, "release", jobs[kind])

        borrowed = {"name": "borrowed", "hash": results["shared"]["result"]}
        path = write_graph(recipient, borrowed, create_step("next", "increment", "borrowed"))
        self.add_query(recipient, "wait", self.run_command(recipient, "run", path)[-1]["job"])
        for tenant in [owner, recipient]:
            self.add_query(tenant, "shares")
            self.add_query(tenant, "ref", "list")
            self.add_query(tenant, "usage")
            self.add_query(tenant, "wait", jobs["shared"])
        self.add_query(owner, "ref", "log", "audit/sum")
        self.add_query(recipient, "lookup", results["deferred"]["computation"])
        self.add_query(recipient, "status", jobs["unshared"], status=2)
        self.owners.append(
            {
                "name": owner,
                "recipient": recipient,
                "ref_hash": results["released"]["result"],
                "shared_job": jobs["shared"],
                "deferred_job": jobs["deferred"],
                "deferred_hash": results["deferred"]["result"],
            }
        )

    def write_waiver(self) -> None:
        """Runs new steps while a minority is down, so that some have no reachable claims."""
        self.create_token("waived", "waived", "submitter")
        # A tenant without any payment has nothing to waive.
        self.run_command("waived", "run", write_graph("paid", create_step("paid", "sum 1")))
        for node in self.run_command(None, "cluster", "status")[NODE_COUNT // 2 + 1 :]:
            os.kill(node["pid"], signal.SIGKILL)
        leaves = [create_step(f"leaf-{i}", f"sum {i}", salt="waived") for i in range(300)]
        root = create_step("root", "sum", *(leaf["name"] for leaf in leaves))
        job = self.run_command("waived", "run", write_graph("waived", *leaves, root))[-1]["job"]
        self.run_command(None, "cluster", "up", "--nodes", str(NODE_COUNT))
        self.run_command(None, "cluster", "ok-to-stop", "--wait", "300")
        if not any("waived" in record for record in self.run_command("waived", "usage")):
            sys.exit("the job has no waiver")
        self.add_query("waived", "wait", job)
        self.add_query("waived", "usage")

    def start_unfinished_job(self) -> str:
        """Returns an accepted job that reads packed inputs after a step of several seconds."""
        self.create_token("unfinished", "unfinished", "submitter")
        lines = [
            create_step("early", "sum 1 2 3"),
            create_step("gate", "spin 10000000000 sum", "early"),
        ]
        for index in range(40):
            write_file(f"inputs/{index}", str(1000 + index))
            lines.append({"name": f"input-{index}", "file": f"inputs/{index}"})
            lines.append(create_step(f"late-{index}", "sum", "gate", f"input-{index}"))
        lines.append(create_step("result", "sum", *(f"late-{index}" for index in range(40))))
        path = write_graph("unfinished", *lines)
        job = str(self.run_command("unfinished", "submit", path)[0]["job"])
        while self.run_command("unfinished", "status", job)[0]["finished_step_count"] == 0:
            pass
        return job

    def write_fixture(self, output_path: Path) -> None:
        self.create_token("filler", "filler", "submitter")
        self.write_waiver()
        # The uploads named `large` become stripes.
        self.run_command(None, "cluster", "storage-policy", "--min-striped-size", "1MiB")
        self.write_history("checkpointed")
        self.write_refs_and_shares("checkpointed")
        self.fill_control_log()
        self.write_history("logged")
        self.write_refs_and_shares("logged")
        self.add_query(None, "receipt-key")
        self.add_query(None, "tenant", "list")
        for query in self.queries:
            token, arguments, status = query["token"], query["arguments"], query["status"]
            query["records"] = self.run_command(token, *arguments, status=status)
            for record in query["records"]:
                # It depends on the date of the test.
                record.pop("current_month_price", None)
        job = self.start_unfinished_job()
        for node in self.run_command(None, "cluster", "status"):
            os.kill(node["pid"], signal.SIGKILL)
        self.run_command(None, "cluster", "down")
        ignored = shutil.ignore_patterns("compiled", "logs", "run")
        shutil.copytree(".", "../fixture", ignore=ignored)
        # It has the temporary directory's path. The tests write their own.
        write_file("../fixture/cluster/origin", "")

        # The job's result and price are those that the release itself goes on to give.
        self.run_command(None, "cluster", "up", "--nodes", str(NODE_COUNT))
        expected = {
            "tokens": self.tokens,
            "queries": self.queries,
            "uploads": self.uploads,
            "graphs": self.graphs,
            "owners": self.owners,
            "unfinished_job": self.run_command("unfinished", "wait", job),
        }
        write_file("../fixture/expected.json", json.dumps(expected, indent=1))
        with tarfile.open(output_path, "x:xz", preset=9) as archive:
            archive.add("../fixture", ".", filter=remove_owner)


def remove_owner(member: tarfile.TarInfo) -> tarfile.TarInfo:
    return member.replace(uid=0, gid=0, uname="", gname="", deep=False)


def write_file(path: str, text: str) -> None:
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    Path(path).write_text(text)


def write_graph(name: str, *lines: Record) -> str:
    all_lines = [{"name": "toolbox", "file": "toolbox.wasm"}, *lines]
    write_file(f"{name}.jsonl", "".join(json.dumps(line) + "\n" for line in all_lines))
    return f"{name}.jsonl"


def main() -> None:
    binary, output_path = (Path(argument).resolve() for argument in sys.argv[1:])
    writer = FixtureWriter(binary)
    with tempfile.TemporaryDirectory() as directory:
        os.mkdir(f"{directory}/work")
        os.chdir(f"{directory}/work")
        for name in ["toolbox", "recursion"]:
            shutil.copy(MODULE_DIRECTORY / f"{name}.wasm", ".")
        writer.run_command(None, "cluster", "up", "--nodes", str(NODE_COUNT), "--slots", "1")
        try:
            writer.write_fixture(output_path)
        finally:
            writer.run_command(None, "cluster", "down")


if __name__ == "__main__":
    main()
