"""An S3 server in memory, and clusters that back up to it and are restored from it."""

import hashlib
import json
import os
import shutil
import socket
import subprocess
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qs, unquote, urlsplit

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster_library import BINARY, print_log, wait_until
from operator_library import OperatorCluster

BACKUP_URL = "s3://data/backup"


class BucketHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *_):
        pass

    def send_reply(self, status, body=b""):
        if status >= 400:
            code = {404: "NoSuchKey", 412: "PreconditionFailed"}.get(status, "ServiceUnavailable")
            body = f"<Error><Code>{code}</Code><Message>{code}</Message></Error>".encode()
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.send_header("ETag", f'"{hashlib.md5(body).hexdigest()}"')
        self.send_header("Last-Modified", "Fri, 01 Jan 2027 00:00:00 GMT")
        self.end_headers()
        self.wfile.write(body)

    def get_key(self):
        return unquote(urlsplit(self.path).path).removeprefix("/data").lstrip("/")

    def do_PUT(self):
        size_bytes = int(self.headers["Content-Length"])
        body, key, bucket = self.rfile.read(size_bytes), self.get_key(), self.server
        if len(body) < size_bytes:
            return
        if status := bucket.intercept_request("PUT", key):
            return self.send_reply(status)
        with bucket.lock:
            is_refused = self.headers.get("If-None-Match") == "*" and key in bucket.files
            if not is_refused:
                bucket.files[key] = body
        self.send_reply(412 if is_refused else 200)

    def do_GET(self):
        key, bucket = self.get_key(), self.server
        if status := bucket.intercept_request("GET", key):
            return self.send_reply(status)
        if key:
            return (
                self.send_reply(200, bucket.files[key])
                if key in bucket.files
                else self.send_reply(404)
            )
        prefix = parse_qs(urlsplit(self.path).query).get("prefix", [""])[0]
        entries = "".join(
            f'<Contents><Key>{name}</Key><Size>{len(data)}</Size><ETag>"0"</ETag>'
            "<LastModified>2027-01-01T00:00:00.000Z</LastModified></Contents>"
            for name, data in sorted(bucket.files.copy().items())
            if name.startswith(prefix)
        )
        self.send_reply(
            200,
            f"<ListBucketResult><IsTruncated>false</IsTruncated>{entries}</ListBucketResult>".encode(),
        )


class Bucket(ThreadingHTTPServer):
    """`intercept_request(method, key)` may block, and may return an error status."""

    daemon_threads, request_queue_size = True, 256

    def __init__(self):
        super().__init__(("127.0.0.1", 0), BucketHandler)
        self.files, self.lock, self.intercept_request = (
            {},
            threading.Lock(),
            lambda method, key: None,
        )
        endpoint = f"http://127.0.0.1:{self.server_port}"
        os.environ.update(
            HASHFOLD_BUCKET_ENDPOINTS=endpoint,
            AWS_ENDPOINT_URL_S3=endpoint,
            AWS_ACCESS_KEY_ID="dummy",
            AWS_SECRET_ACCESS_KEY="dummy",
            AWS_EC2_METADATA_DISABLED="true",
        )
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_):
        pass

    def count_manifests(self):
        return sum("/manifests/" in key for key in self.files.copy())


class BackupCluster(OperatorCluster):
    def require_command(self, *arguments, **options):
        status, records, error = self.run_command(*arguments, **options)
        assert status == 0, f"{arguments} exited with {status}: {records} {error}"
        return records

    def start_backup(self, *options, url=BACKUP_URL):
        self.require_command("backup", "start", *options, url)

    def get_backup_status(self):
        status, data = self.send_request("GET", "/v1/backup")
        return json.loads(data) if status == 200 else {"is_current": False, "error": data[:200]}

    def wait_until_current(self, timeout_s=60):
        assert wait_until(lambda: self.get_backup_status()["is_current"], timeout_s), (
            self.get_backup_status()
        )

    def restore_from_bucket(self, node_count, takes_over=True, url=BACKUP_URL):
        """Destroys every node and its disk, and founds a cluster at other addresses."""
        self.kill_nodes(list(self.processes))
        for path in self.directory.glob("node-*"):
            if path.is_dir():
                shutil.rmtree(path)
        shutil.rmtree(self.directory / "client-cache", ignore_errors=True)
        self.change_addresses()
        self.members, self.seeds = list(range(node_count)), list(range(node_count))
        command = [BINARY, "cluster", "permit-founding", self.directory / "credentials"]
        subprocess.run(command, check=True, capture_output=True)
        common_arguments = self.node_arguments
        for index in self.members:
            options = ["--take-over"] if takes_over and index == 0 else []
            self.node_arguments = [*common_arguments, "--restore-from", url, *options]
            self.start_node(index)
        self.node_arguments = common_arguments
        assert self.wait_until_ready(self.members, 120), self.read_log(0)[-1500:]

    def write_graph(self, lines, name="graph.jsonl"):
        path = self.directory / name
        path.write_text("".join(json.dumps(line) + "\n" for line in lines))
        return path

    def write_random_directory(self, name, file_count, size_bytes=1000):
        path = self.directory / name
        path.mkdir(parents=True)
        for index in range(file_count):
            (path / str(index)).write_bytes(os.urandom(size_bytes))
        return path

    def find_driver(self, bucket):
        """Only the driver logs a refused manifest."""
        log_lengths = {index: len(self.read_log(index)) for index in self.members}
        bucket.intercept_request = lambda method, key: (
            403 if method == "PUT" and "/manifests/" in key else None
        )
        self.put_blob(os.urandom(8))
        has_error = lambda index: (
            "the backup is delayed" in self.read_log(index)[log_lengths[index] :]
        )
        [driver] = wait_until(lambda: list(filter(has_error, self.members)), 30)
        bucket.intercept_request = lambda method, key: None
        self.wait_until_current()
        return driver
