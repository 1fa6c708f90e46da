"""`replay` never ends if a bundle's receipt claims a result for an endless step, whatever limits the receipt states.

The script exports a finite step with a `fuel` limit of 10^9, replaces its iteration count by `forever`, and signs the statement
with a new key, as an untrusted cluster would. With --control, the new iteration count is finite. It needs openssl.
"""

import base64
import json
import struct
import subprocess

from cluster_library import encode_graph, print_log
from service_library import BLOB, LimitedCluster, compute_hash, run_main

HEADER_BYTES, RECORD_HEADER_BYTES, MANIFEST_TAG = 16, 41, 3
REPLAY_TIMEOUT_S = 30


def split_bundle(data):
    """Returns the bytes before the manifest record, and the manifest."""
    offset = HEADER_BYTES
    while data[offset] != MANIFEST_TAG:
        offset += RECORD_HEADER_BYTES + struct.unpack_from("<Q", data, offset + 33)[0]
    return data[:offset], json.loads(data[offset + RECORD_HEADER_BYTES :])


def run_openssl(*arguments):
    return subprocess.run(["openssl", *arguments], capture_output=True, check=True).stdout


def main(is_control):
    # The counts have equal lengths, so the replacement moves no record of the bundle.
    old_count, new_count = "1928374", "4738291" if is_control else "forever"
    with LimitedCluster(node_count=1) as cluster:
        module_line = {"name": "module", "hash": cluster.put_module("toolbox")}
        create_lines = lambda count: [
            module_line,
            {
                "name": "step",
                "procedure": "module",
                "args": ["spin", count, "echo", "42"],
                "limits": {"fuel": 10**9},
            },
        ]
        old_computation = cluster.submit_graph(create_lines(old_count))["outputs"][0]["computation"]
        bundle_path, key_path, message_path, graph_path = (
            cluster.directory / name
            for name in ["step.bundle", "key.pem", "message", "graph.jsonl"]
        )
        assert cluster.run_command("export", old_computation, "-o", bundle_path)[0] == 0, (
            "the export failed"
        )
        graph_path.write_bytes(encode_graph(create_lines(new_count)))
        new_computation = cluster.run_command("hash", graph_path)[1][0]["computation"]

        objects, manifest = split_bundle(bundle_path.read_bytes())
        assert objects.count(old_count.encode()) == 1, (
            f"the bundle does not contain {old_count} exactly once"
        )
        objects = objects.replace(old_count.encode(), new_count.encode()).replace(
            bytes.fromhex(old_computation), bytes.fromhex(new_computation)
        )
        envelope = manifest["receipt"]
        payload = (
            base64.b64decode(envelope["payload"])
            .decode()
            .replace(old_computation, new_computation)
            .replace(f'"{old_count}"', f'"{new_count}"')
            .encode()
        )
        payload_type = envelope["payloadType"].encode()
        message_path.write_bytes(
            b"DSSEv1 %d %b %d %b" % (len(payload_type), payload_type, len(payload), payload)
        )
        run_openssl("genpkey", "-algorithm", "ed25519", "-out", key_path)
        public_key = run_openssl("pkey", "-in", key_path, "-pubout", "-outform", "DER")[-32:].hex()
        signature = run_openssl(
            "pkeyutl", "-sign", "-rawin", "-inkey", key_path, "-in", message_path
        )
        receipt = {
            **envelope,
            "payload": base64.b64encode(payload).decode(),
            "signatures": [{"keyid": public_key, "sig": base64.b64encode(signature).decode()}],
        }
        data = json.dumps({**manifest, "receipt": receipt}).encode()
        bundle_path.write_bytes(
            objects
            + bytes([MANIFEST_TAG])
            + bytes.fromhex(compute_hash(BLOB, data))
            + struct.pack("<Q", len(data))
            + data
        )

        status, _, error = cluster.run_command(
            "replay", bundle_path, "--public-key", public_key, timeout_s=REPLAY_TIMEOUT_S
        )
        print_log(
            f"replay still runs after {REPLAY_TIMEOUT_S} s"
            if status == 124
            else f"replay exited with {status}",
            error,
        )
        assert status == 0 if is_control else status in (1, 3, 124), f"replay exited with {status}"
        return status != 124


run_main(main)
