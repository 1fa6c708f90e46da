"""Two tenants upload the same new striped blob twice a second, and `ok-to-stop` never says yes.

With --control, each tenant uploads another blob.
"""

import sys
import threading
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster_library import *

BLOB_BYTES = 1_200_000


def main(is_control):
    with Cluster(17, 1, ["--memory", "1GiB"]) as cluster:
        policy = cluster.request_json("GET", "/v1/cluster/storage-policy")
        cluster.request_json(
            "PUT", "/v1/cluster/storage-policy", {**policy, "min_striped_bytes": 1 << 20}
        )
        tokens = [cluster.create_token(name) for name in ("first", "second")]
        assert cluster.wait_until_repaired(60), "the new cluster is not repaired"
        stop_event = threading.Event()

        def upload_blobs():
            while not stop_event.wait(0.5):
                data = os.urandom(BLOB_BYTES)
                cluster.put_blob(data, tokens[0])
                cluster.put_blob(os.urandom(BLOB_BYTES) if is_control else data, tokens[1])

        thread = threading.Thread(target=upload_blobs)
        thread.start()
        time.sleep(5)
        verdicts = [time.sleep(0.5) or cluster.get_stop_verdict() for _ in range(30)]
        stop_event.set()
        thread.join()
        ok_count = sum(verdict["is_ok"] for verdict in verdicts)
        print_log(
            f"{ok_count} of {len(verdicts)} verdicts are yes; last reasons: {verdicts[-1]['reasons'][:1]}"
        )
        assert cluster.wait_until_repaired(30), "the idle cluster is not repaired"
        return ok_count == 0


run_main(main)
