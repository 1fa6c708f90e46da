"""Reads and writes the parts of WebAssembly's binary format that the runtime's build changes."""

import io

MAGIC = b"\0asm\1\0\0\0"
CUSTOM, TYPE, IMPORT, FUNCTION, MEMORY, EXPORT, CODE, DATA = 0, 1, 2, 3, 5, 7, 10, 11
# Of functions in the pinned module.
IMPORT_COUNT = 43
# The index of that import.
PROC_EXIT = 36
DROP, CALL, I32_CONST, END = b"\x1a", b"\x10", b"\x41", b"\x0b"


def encode_integer(value: int) -> bytes:
    """LEB128 of a nonnegative `value`, in a form that is valid as signed and as unsigned."""
    return bytes([value]) if value < 64 else bytes([value & 127 | 128]) + encode_integer(value >> 7)


def read_integer(stream: io.BytesIO) -> int:
    [byte] = stream.read(1)
    return byte if byte < 128 else byte - 128 + (read_integer(stream) << 7)


def add_length(contents: bytes) -> bytes:
    return encode_integer(len(contents)) + contents


def push_constant(value: int) -> bytes:
    return I32_CONST + encode_integer(value)


def call_function(index: int) -> bytes:
    return CALL + encode_integer(index)


def read_sections(module: bytes) -> dict[int, bytes]:
    """In the module's order, without custom sections."""
    stream, sections = io.BytesIO(module[len(MAGIC) :]), {}
    while section_id := stream.read(1):
        sections[section_id[0]] = stream.read(read_integer(stream))
    del sections[CUSTOM]
    return sections


def append_entry(sections: dict[int, bytes], section_id: int, entry: bytes) -> int:
    """Returns the entry's index in its section."""
    stream = io.BytesIO(sections[section_id])
    count = read_integer(stream)
    sections[section_id] = encode_integer(count + 1) + stream.read() + entry
    return count


def append_function(sections: dict[int, bytes], function_type: bytes, body: bytes) -> int:
    """Returns the function's index."""
    type_index = append_entry(sections, TYPE, function_type)
    append_entry(sections, CODE, add_length(body))
    return IMPORT_COUNT + append_entry(sections, FUNCTION, encode_integer(type_index))
