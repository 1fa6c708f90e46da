"""`replay` needs `--unlimited` for a genuine bundle of an earlier release that states too little fuel.

Such a receipt has the limit of a job that took the result as a memo hit. The script exports a step
that uses about 2 x 10^10 fuel, and signs its statement again with `fuel` = 10^9, as those releases
did. With --control, the statement keeps its limit. It needs openssl.
"""

import base64
import json
import struct
import subprocess

from cluster_library import print_log
from service_library import BLOB, LimitedCluster, compute_hash, run_main

HEADER_BYTES, RECORD_HEADER_BYTES, MANIFEST_TAG = 16, 41, 3


def split_bundle(data):
    """Returns the bytes before the manifest record, and the manifest."""
    offset = HEADER_BYTES
    while data[offset] != MANIFEST_TAG:
        offset += RECORD_HEADER_BYTES + struct.unpack_from("<Q", data, offset + 33)[0]
    return data[:offset], json.loads(data[offset + RECORD_HEADER_BYTES :])


def run_openssl(*arguments):
    return subprocess.run(["openssl", *arguments], capture_output=True, check=True).stdout


def sign_payload(envelope, payload, directory):
    key_path, message_path = directory / "key.pem", directory / "message"
    payload_type = envelope["payloadType"].encode()
    message_path.write_bytes(
        b"DSSEv1 %d %b %d %b" % (len(payload_type), payload_type, len(payload), payload)
    )
    run_openssl("genpkey", "-algorithm", "ed25519", "-out", key_path)
    public_key = run_openssl("pkey", "-in", key_path, "-pubout", "-outform", "DER")[-32:].hex()
    signature = run_openssl("pkeyutl", "-sign", "-rawin", "-inkey", key_path, "-in", message_path)
    envelope["payload"] = base64.b64encode(payload).decode()
    envelope["signatures"] = [{"keyid": public_key, "sig": base64.b64encode(signature).decode()}]


def main(is_control):
    with LimitedCluster(node_count=1) as cluster:
        lines = [
            {"name": "module", "hash": cluster.put_module("toolbox")},
            {"name": "step", "procedure": "module", "args": ["spin", "2000000000", "echo", "42"]},
        ]
        computation = cluster.submit_graph(lines)["outputs"][0]["computation"]
        bundle_path = cluster.directory / "step.bundle"
        status, _, error = cluster.run_command("export", computation, "-o", bundle_path)
        assert status == 0, error

        objects, manifest = split_bundle(bundle_path.read_bytes())
        statement = json.loads(base64.b64decode(manifest["receipt"]["payload"]))
        if not is_control:
            statement["predicate"]["limits"]["fuel"] = 10**9
        sign_payload(manifest["receipt"], json.dumps(statement).encode(), cluster.directory)
        data = json.dumps(manifest).encode()
        header = bytes([MANIFEST_TAG]) + bytes.fromhex(compute_hash(BLOB, data))
        bundle_path.write_bytes(objects + header + struct.pack("<Q", len(data)) + data)

        status, _, error = cluster.run_command("replay", bundle_path, timeout_s=120)
        print_log(f"replay exited with {status}", error)
        assert status == 0 or "--unlimited" in error, error
        return status == 0


run_main(main)
