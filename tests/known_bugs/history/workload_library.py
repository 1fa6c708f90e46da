"""Deterministic graphs and objects, with their expected bytes. The load and the checker share them."""

import functools
import random
import struct

from blake3 import blake3

TREE_KEY = b"hashfold/tree/1".ljust(32, b".")


def hash_blob(data):
    return blake3(data).hexdigest()


def create_blob(key, size=None):
    generator = random.Random(key)
    if not size and "large" in key:
        size = generator.choice(
            [
                40,
                3000,
                1 << 20,
                generator.randrange(1 << 20, 2_500_000),
                generator.randrange(1 << 20, 2_500_000),
            ]
        )
    size = size or generator.choices([40, 3000, 70_000, 1_200_000], [10, 10, 4, 0.3])[0]
    return generator.randbytes(size)


def encode_tree(blobs):
    """Returns (hash, encoding) of the tree whose entries are the dictionary `blobs`."""
    encoding = struct.pack("<I", len(blobs))
    for name in sorted(blobs):
        encoding += (
            struct.pack("<I", len(name))
            + name.encode()
            + struct.pack("<BQ", 0, len(blobs[name]))
            + blake3(blobs[name]).digest()
        )
    return blake3(encoding, key=TREE_KEY).hexdigest(), encoding


def encode_varint(value):
    result = b""
    while value >= 128:
        result, value = result + bytes([value & 127 | 128]), value >> 7
    return result + bytes([value])


def encode_upload(objects):
    """`objects` is a list of (kind, hash, bytes), in which kind is 0 for a blob and 1 for a tree."""
    header = b"\x01" + encode_varint(len(objects))
    for kind, object_hash, data in objects:
        header += (
            bytes([kind, 32])
            + bytes.fromhex(object_hash)
            + encode_varint(len(data))
            + encode_varint(random.getrandbits(64))
        )
    return struct.pack("<I", len(header)) + header + b"".join(data for _, _, data in objects)


class Family:
    """A graph whose executions occur in no other family, so each tenant's bill for it is exact."""

    def __init__(self, key):
        generator = random.Random(key)
        self.key, self.lines, self.values, self.parents, self.executions = key, {}, {}, {}, {}
        self.inputs = {
            f"in{index}": create_blob(f"{key}/{index}") for index in range(generator.randint(1, 3))
        }
        self.values.update(self.inputs)
        self.is_dynamic = generator.random() < 0.08
        step_count = generator.choices([3, 8, 25, 150, 1300], [6, 10, 6, 1.2, 0.25])[0]
        spin_probability = min(0.15, 1.5 / step_count)
        if "wide" in key:
            step_count, self.is_dynamic = (
                generator.choice([20, 60, 150, 400]),
                generator.random() < 0.4,
            )
            spin_probability = 5 / step_count
        if "large" in key:
            step_count = generator.choice([2, 3, 5, 12])
        for index in range(step_count):
            self.add_step(generator, f"s{index}", spin_probability)
        if self.is_dynamic:
            self.add_dynamic_step(generator)
        self.steps = list(self.lines)

    def add_procedure(self, name, arguments, inputs, value, **extra):
        self.lines[name] = {
            "name": name,
            "procedure": "toolbox",
            "args": arguments,
            "inputs": inputs,
            "salt": self.key,
            **extra,
        }
        self.parents[name], self.values[name] = inputs, value
        self.executions[name] = {
            (tuple(arguments), tuple(hash_blob(self.values[parent]) for parent in inputs))
        }

    def add_step(self, generator, name, spin_probability):
        blobs = [
            other for other in list(self.values)[-40:] if isinstance(self.values[other], bytes)
        ] or list(self.inputs)
        inputs = generator.sample(blobs, min(len(blobs), generator.randint(1, 3)))
        data, tag, choice = (
            b"".join(self.values[parent] for parent in inputs),
            f"{self.key}/{name}",
            generator.random(),
        )
        prefix = (
            ["spin", str(generator.choice([20, 60, 300]) * 1_000_000)]
            if generator.random() < spin_probability
            else []
        )
        if "lazy" in self.key and self.lines and generator.random() < 0.25:
            self.add_lazy_step(generator, f"d-{name}")
        elif "large" in self.key and len(self.values[inputs[0]]) > 500_000 and choice > 0.8:
            size = len(self.values[inputs[0]])
            offset = generator.randrange(size // 3)
            length = generator.choice([1000, size - offset - 1])
            self.lines[name] = {
                "name": name,
                "select": inputs[0],
                "offset": offset,
                "length": length,
            }
            self.parents[name], self.values[name], self.executions[name] = (
                inputs[:1],
                self.values[inputs[0]][offset : offset + length],
                set(),
            )
        elif (
            len(data)
            > (
                4_000_000
                if "large" in self.key and len(self.lines) < 6
                else 1_300_000
                if len(self.lines) < 8
                else 20_000
            )
            or choice < 0.15
        ):
            self.add_procedure(f"{name}n", [*prefix, "length"], inputs, str(len(data)).encode())
            self.add_procedure(
                name, ["concatenate", tag], [f"{name}n"], f"{len(data)}{tag}".encode()
            )
        elif choice < 0.25 and len(data) >= 60:
            parts = {
                str(index): data[len(data) * index // 3 : len(data) * (index + 1) // 3]
                for index in range(3)
            }
            self.add_procedure(f"{name}t", ["split", "3"], inputs, parts, result="directory")
            self.lines[name] = {"name": name, "select": f"{name}t", "path": "1"}
            self.parents[name], self.values[name], self.executions[name] = (
                [f"{name}t"],
                parts["1"],
                set(),
            )
        elif choice < 0.29:
            self.add_procedure(name, ["exit", "3", tag], inputs, None)
        elif choice < 0.37:
            for suffix in "12":
                self.add_procedure(
                    f"{name}a{suffix}",
                    ["spin", suffix, "concatenate", tag],
                    inputs,
                    data + tag.encode(),
                )
                self.add_procedure(
                    f"{name}b{suffix}",
                    ["concatenate", "z"],
                    [f"{name}a{suffix}"],
                    data + tag.encode() + b"z",
                )
        else:
            self.add_procedure(name, [*prefix, "concatenate", tag], inputs, data + tag.encode())

    def add_lazy_step(self, generator, name):
        """Awaits an earlier step, which may fail or be lazy itself, and returns its value."""
        target = generator.choice(
            [other for other in list(self.lines)[-20:] if not isinstance(self.values[other], dict)]
        )
        self.lines[name] = {
            "name": name,
            "procedure": "recursion",
            "args": ["try"],
            "thunks": [target],
        }
        self.parents[name], self.values[name] = (
            [target],
            b"failed" if self.values[target] is None else self.values[target],
        )
        self.executions[name] = {("try", self.identify_step(target))}

    def add_dynamic_step(self, generator):
        for shape in generator.sample(["await-all", "await-each", "await-nested", "countdown"], 2):
            count, name = generator.randrange(3, 60), f"d-{shape}"
            value = {"await-nested": count, "countdown": "done"}.get(
                shape, sum(index * index for index in range(count))
            )
            self.lines[name] = {"name": name, "procedure": "recursion", "args": [shape, str(count)]}
            self.parents[name], self.values[name] = [], str(value).encode()
            children = {
                (shape if shape in ("await-nested", "countdown") else "square", index)
                for index in range(count)
            }
            self.executions[name] = children | {(shape, count)}
            self.add_procedure(
                f"{name}-c",
                ["concatenate", self.key],
                [name],
                self.values[name] + self.key.encode(),
            )

    def create_module(self, recursion_module):
        """Appends a custom section, so that the run-time thunks belong to this family alone."""
        name = self.key.encode()
        return recursion_module + bytes([0, len(name) + 1, len(name)]) + name

    def list_ancestors(self, outputs):
        names, stack = set(), list(outputs)
        while stack:
            if (name := stack.pop()) not in names:
                names.add(name)
                stack += self.parents.get(name, [])
        return names

    def list_executions(self, outputs):
        return set().union(
            *(self.executions.get(name, set()) for name in self.list_ancestors(outputs))
        )

    def compute_price_bound(self, outputs):
        """An upper bound on the price of `outputs`, in credits."""
        price = 0
        for name in self.list_ancestors(outputs) & set(self.lines):
            arguments, parents = self.lines[name].get("args", ["select"]), self.parents[name]
            spin_count = int(arguments[1]) if arguments[0] == "spin" else 0
            input_bytes = sum(len(self.values[parent] or "") for parent in parents)
            price += (
                len(self.executions[name])
                + 5 * name.startswith("d-")
                + (10 * spin_count + 20 * input_bytes) // 1_000_000
            )
        return price

    def create_lines(self, outputs, module_hashes, limited_names=()):
        names, outputs = self.list_ancestors(outputs), set(outputs)
        lines = [
            {
                **line,
                "output": name in outputs,
                "limits": {"fuel": 10} if name in limited_names else None,
            }
            for name, line in self.lines.items()
            if name in names
        ]
        procedures = {line.get("procedure") for line in lines}
        lines += [
            {"name": name, "hash": value}
            for name, value in module_hashes.items()
            if name in procedures
        ]
        return lines + [
            {"name": name, "hash": hash_blob(data)}
            for name, data in self.inputs.items()
            if name in names
        ]

    @functools.cache
    def get_result_hash(self, name):
        value = self.values[name]
        return (
            None
            if value is None
            else hash_blob(value)
            if isinstance(value, bytes)
            else encode_tree(value)[0]
        )

    @functools.cache
    def identify_step(self, name):
        """Equal for the lines that have one computation hash."""
        line = {
            **self.lines.get(name, {}),
            "name": None,
            "inputs": None,
            "select": None,
            "thunks": None,
        }
        return hash_blob(
            repr(
                (line, list(map(self.identify_step, self.parents[name])))
                if name in self.lines
                else name
            ).encode()
        )

    def list_objects(self, name):
        """The hashes that the value of `name` reaches."""
        value = self.values[name]
        entries = [hash_blob(data) for data in value.values()] if isinstance(value, dict) else []
        return [] if value is None else [self.get_result_hash(name), *entries]


class NightlyGraph:
    """A graph of over 1,024 steps, of which a few inputs change each night. The client sends it as a difference."""

    INPUT_COUNT, STEPS_PER_INPUT = 48, 22

    def __init__(self, key, versions):
        self.inputs = [
            create_blob(f"{key}/{index}/{version}".replace("large", ""), 200)
            for index, version in enumerate(versions)
        ]
        self.lines, self.outputs, self.executions = [], {}, set()
        for index, data in enumerate(self.inputs):
            names, values = [f"m{index}-{part}" for part in range(self.STEPS_PER_INPUT)], []
            for name in names:
                values.append(self.add_step(name, [f"in{index}"], [data], False))
            self.add_step(f"r{index}", names, values, True)

    def add_step(self, name, parents, values, is_output):
        value = b"".join(values) + name.encode()
        self.lines.append(
            {
                "name": name,
                "procedure": "toolbox",
                "args": ["concatenate", name],
                "inputs": parents,
                "output": is_output,
            }
        )
        self.executions.add(hash_blob(value))
        if is_output:
            self.outputs[name] = hash_blob(value)
        return value


get_family = functools.cache(Family)
