"""Reads a key file's model by docs/formats.md, so that a test can require that it ran with one."""

import struct

FOOTER = struct.Struct("<Q4QQI4s")


def model_of(data: bytes) -> bytes:
    """Empty if the file has none, is of an older version, or is too damaged to tell."""
    try:
        _, *slots, _, version, magic = FOOTER.unpack(data[-FOOTER.size :])
        pages = sum(-(-count // 1024) for count in slots)
        (page,) = struct.unpack_from("<Q", data, len(data) - FOOTER.size - 8 * pages)
        offset, _, size = struct.unpack_from("<QQI", data, page)
    except (struct.error, OverflowError):
        return b""
    return data[offset : offset + size] if (version, magic) == (5, b"PSKF") else b""


def form_of(data: bytes) -> str:
    model = model_of(data)
    return "no model" if not model else "a word model" if model[1:2] == b"\0" else "packed tails"
