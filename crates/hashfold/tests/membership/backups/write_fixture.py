#!/usr/bin/env python3
"""Writes a bucket backup with the binary of a release, together with the answers that it gave.

Usage: write_fixture.py BINARY OUTPUT.tar.xz

The AWS variables must name a server on which anonymous requests may read the empty bucket `data`.
Run it once for each backup format. Never replace an existing fixture. The archive's CA key and
tokens protect nothing but the fixture.
"""

import json
import os
import re
import shutil
import subprocess
import sys
import tarfile
import tempfile
import urllib.request
from pathlib import Path
from typing import Any

MODULE_PATH = Path(__file__).resolve().parents[5] / "procedures/modules/toolbox.wasm"
# Enough manifests for a hint and a summary.
SMALL_UPLOAD_COUNT = 40
QUERIES = [["usage"], ["ref", "list"], ["storage"], ["receipt-key"], ["token", "list"]]
BINARY, OUTPUT_PATH = (Path(argument).resolve() for argument in sys.argv[1:])
ENDPOINT = os.environ["AWS_ENDPOINT_URL_S3"]


def run_command(*arguments: str) -> list[dict[str, Any]]:
    environment = os.environ | {
        "HASHFOLD_CLUSTER": "cluster",
        "HASHFOLD_BUCKET_ENDPOINTS": ENDPOINT,
    }
    output = subprocess.check_output([str(BINARY), "--json", *arguments], env=environment)
    return [json.loads(line) for line in output.splitlines()]


def wait_until_current() -> None:
    while not run_command("backup", "status")[0]["is_current"]:
        pass


def put_text(text: str) -> str:
    Path("upload").write_text(text)
    object_hash = str(run_command("put", "upload")[0]["hash"])
    wait_until_current()
    return object_hash


def run_graph(name: str) -> list[dict[str, Any]]:
    lines = [
        {"name": "toolbox", "file": "toolbox.wasm"},
        {"name": "first", "procedure": "toolbox", "args": ["echo", name]},
        {"name": "last", "procedure": "toolbox", "args": ["checksum"], "inputs": ["first"]},
    ]
    Path(f"{name}.jsonl").write_text("".join(json.dumps(line) + "\n" for line in lines))
    records = run_command("run", f"{name}.jsonl")
    wait_until_current()
    return records


def download_bucket() -> None:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    listing = opener.open(f"{ENDPOINT}/data?list-type=2&prefix=backup/").read().decode()
    for key in re.findall("<Key>(.*?)</Key>", listing):
        Path(key).parent.mkdir(parents=True, exist_ok=True)
        Path(key).write_bytes(opener.open(f"{ENDPOINT}/data/{key}").read())


def remove_owner(entry: tarfile.TarInfo) -> tarfile.TarInfo:
    return entry.replace(uid=0, gid=0, uname="", gname="", mtime=0, deep=False)


def write_fixture() -> None:
    token = run_command("token", "create", "--tenant", "other", "--role", "admin")[0]["token"]
    run_command("backup", "start", "--synchronous", "s3://data/backup")
    kept_hashes = [put_text("large " * 180_000)]
    kept_hashes += [put_text(f"small {index}") for index in range(SMALL_UPLOAD_COUNT)]
    deleted_hashes = [put_text("deleted"), put_text("deleted too")]
    run_command("delete", *deleted_hashes, kept_hashes[1])
    put_text("small 0")
    (output, _), (released_output, released_job) = run_graph("kept"), run_graph("released")
    run_command("ref", "set", "latest", kept_hashes[2])
    run_command("ref", "set", "latest", output["result"])
    run_command("release", released_job["job"])
    wait_until_current()
    expected = {
        "token": token,
        "kept_hashes": [*kept_hashes, output["result"]],
        "deleted_hashes": [*deleted_hashes, released_output["result"]],
        "output": output,
        "queries": [{"arguments": query, "records": run_command(*query)} for query in QUERIES],
    }
    Path("expected.json").write_text(json.dumps(expected, indent=1))
    run_command("cluster", "down")
    download_bucket()
    paths = [f"cluster/credentials/{name}" for name in ["ca.pem", "ca-key.pem", "admin-token"]]
    with tarfile.open(OUTPUT_PATH, "w:xz") as archive:
        for path in [*paths, "backup", "expected.json", "kept.jsonl", "toolbox.wasm"]:
            archive.add(path, filter=remove_owner)


with tempfile.TemporaryDirectory() as directory:
    os.chdir(directory)
    shutil.copy(MODULE_PATH, ".")
    run_command("cluster", "up", "--nodes", "3", "--slots", "1")
    try:
        write_fixture()
    finally:
        run_command("cluster", "down")
