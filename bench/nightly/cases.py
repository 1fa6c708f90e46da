"""The measured workloads, and the bytes that each must move. Sizes grow with the node count."""

import math
from dataclasses import dataclass

from layout import Layout

CASE_NAMES = ("light", "heavy", "real-size", "ranges", "broadcast", "rechunk", "tree")
# The counts below are those of a cluster of this size.
REFERENCE_NODE_COUNT = 96
INPUT_BYTES = 64_000_000
SHARED_BYTES = 2_000_000_000
FAN_IN = 8
REPLICA_COUNT = 3
# A striped input travels to its home, and as 16 shards of a twelfth from there.
STRIPED_UPLOAD_FACTOR = 1 + 16 / 12
# An audit reads a snapshot with every fourth step, and 30% of its snapshots have twice the size.
AUDIT_BYTES_PER_STEP = 1.3 * INPUT_BYTES / 4


@dataclass(frozen=True)
class Case:
    name: str
    arguments: list[str]
    # What each link must carry in one direction, at least. The benchmark counts the CPU and disks.
    upload_link_bytes: float
    run_link_bytes: float = 0
    batch_size: str = "256MiB"


def create_case(name: str, layout: Layout) -> Case:
    node_count = layout.node_count

    def scale_count(count: int) -> int:
        return math.ceil(count * node_count / REFERENCE_NODE_COUNT)

    def count_upload_bytes(total_bytes: float) -> float:
        return STRIPED_UPLOAD_FACTOR * total_bytes / node_count

    match name:
        case "light" | "heavy":
            arguments = f"audit --steps {layout.step_count} --data-size {layout.data_bytes}"
            arguments += f" --work {layout.heavy_work if name == 'heavy' else 0}"
            return Case(name, arguments.split(), REPLICA_COUNT * layout.data_bytes / node_count)
        case "real-size":
            step_count = scale_count(14_900)
            arguments = f"audit --steps {step_count} --input-size {INPUT_BYTES}"
            arguments += f" --max-size-factor 2 --reference-size {SHARED_BYTES // 5}"
            upload_bytes = count_upload_bytes(step_count * AUDIT_BYTES_PER_STEP)
            return Case(name, arguments.split(), upload_bytes, batch_size="1.6GB")
        case "ranges":
            arguments = f"broadcast --steps {scale_count(3840)} --input-size {SHARED_BYTES}"
            return Case(name, [*arguments.split(), "--work", "400000"], SHARED_BYTES)
        case "broadcast":
            step_count = node_count * layout.slot_count
            arguments = f"broadcast --steps {step_count} --input-size {SHARED_BYTES} --read-all"
            return Case(name, arguments.split(), SHARED_BYTES, SHARED_BYTES)
        case "rechunk":
            input_count, output_count = scale_count(1000), scale_count(250)
            arguments = f"all-to-all --splits {input_count} --merges {output_count}"
            arguments += f" --entry-size {INPUT_BYTES // output_count} --concatenate"
            total_bytes = input_count * INPUT_BYTES
            # The exchange, and two more replicas of the outputs.
            run_bytes = REPLICA_COUNT * total_bytes / node_count
            return Case(name, arguments.split(), count_upload_bytes(total_bytes), run_bytes)
        case "tree":
            input_count = scale_count(2000)
            arguments = (
                f"reduce --inputs {input_count} --input-size {INPUT_BYTES} --fan-in {FAN_IN}"
            )
            arguments += " --without-graph"
            # A step has one input already. The first level uses all links, and each other one link.
            upper_level_count = math.ceil(math.log(input_count, FAN_IN)) - 1
            serial_count = input_count / FAN_IN / node_count + upper_level_count
            upload_bytes = count_upload_bytes(input_count * INPUT_BYTES)
            return Case(
                name, arguments.split(), upload_bytes, serial_count * (FAN_IN - 1) * INPUT_BYTES
            )
    raise ValueError(f"case {name} is not one of {CASE_NAMES}")
